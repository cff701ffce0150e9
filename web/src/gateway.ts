import {
  GatewayConnection,
  type GatewayProtocol,
} from "./gateway-connection.js";
import type { Transport } from "./types.js";

export type { GatewayProtocol };

/** A connection that has ended is replaced at most this often. */
const RECONNECT_INTERVAL_MS = 250;

export interface GatewayOptions {
  /**
   * Returns the gateway of the server whose UDP address is `address`, as `https://HOST:PORT`, or as `http://HOST:PORT`
   * for a gateway without certificate files. Datagrams to a server without a gateway are dropped, with one
   * warning on the console.
   */
  getGatewayUrl: (address: string) => string | undefined;
}

/** Reaches each server through its gateway: at once over WebSocket, and over WebTransport as soon as that works. */
export class GatewayTransport implements Transport {
  onDatagram: Transport["onDatagram"] = () => undefined;
  readonly #options: GatewayOptions;
  readonly #connections = new Map<string, GatewayConnection>();
  readonly #addressesWithoutGateway = new Set<string>();

  constructor(options: GatewayOptions) {
    this.#options = options;
  }

  send(destination: string, datagram: Uint8Array<ArrayBuffer>): void {
    let connection = this.#connections.get(destination);
    if (
      !connection ||
      (connection.isClosed &&
        performance.now() - connection.startTimeMs >= RECONNECT_INTERVAL_MS)
    ) {
      const gatewayUrl = this.#options.getGatewayUrl(destination);
      if (gatewayUrl === undefined) {
        this.#warnOfMissingGateway(destination);
        return;
      }
      const url = new URL(
        `/v1/datagrams/${destination.slice(destination.lastIndexOf(":") + 1)}`,
        gatewayUrl,
      );
      connection = new GatewayConnection(url, (received) =>
        this.onDatagram(destination, received),
      );
      this.#connections.set(destination, connection);
    }
    connection.send(datagram);
  }

  /** Returns how the server at `address` is currently reached, or undefined if it is not. */
  getProtocol(address: string): GatewayProtocol | undefined {
    return this.#connections.get(address)?.getProtocol();
  }

  close(): void {
    this.#connections.forEach((connection) => connection.close());
    this.#connections.clear();
  }

  #warnOfMissingGateway(address: string): void {
    if (!this.#addressesWithoutGateway.has(address)) {
      this.#addressesWithoutGateway.add(address);
      console.warn(`framelog: getGatewayUrl returned no URL for ${address}`);
    }
  }
}
