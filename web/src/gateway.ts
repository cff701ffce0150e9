import type { GatewayProtocol } from "./gateway-connection.js";
import { GatewayRoute, NetworkState } from "./gateway-route.js";
import type { Transport } from "./types.js";

export type { GatewayProtocol };

export interface GatewayOptions {
  /**
   * Returns the gateway of the server whose UDP address is `address`, as `https://HOST:PORT`, or as `http://HOST:PORT`
   * for a gateway without certificate files. Datagrams to a server without a gateway are dropped, with one
   * warning on the console.
   */
  getGatewayUrl: (address: string) => string | undefined;
}

/** Reaches each server through its gateway: at once over WebSocket, and over WebTransport while that works. */
export class GatewayTransport implements Transport {
  onDatagram: Transport["onDatagram"] = () => undefined;
  readonly #options: GatewayOptions;
  readonly #network = new NetworkState();
  readonly #routes = new Map<string, GatewayRoute>();
  readonly #addressesWithoutGateway = new Set<string>();

  constructor(options: GatewayOptions) {
    this.#options = options;
  }

  send(
    destination: string,
    datagram: Uint8Array<ArrayBuffer>,
    silenceMs?: number,
  ): void {
    let route = this.#routes.get(destination);
    if (!route) {
      route = new GatewayRoute(
        this.#network,
        () => this.#findUrl(destination),
        (received) => this.onDatagram(destination, received),
      );
      this.#routes.set(destination, route);
    }
    route.send(datagram, silenceMs);
  }

  /** Returns how the server at `address` is currently reached, or undefined if it is not. */
  getProtocol(address: string): GatewayProtocol | undefined {
    return this.#routes.get(address)?.getProtocol();
  }

  close(): void {
    this.#routes.forEach((route) => route.close());
    this.#routes.clear();
  }

  #findUrl(address: string): URL | undefined {
    const gatewayUrl = this.#options.getGatewayUrl(address);
    if (gatewayUrl === undefined) {
      this.#warnOfMissingGateway(address);
      return undefined;
    }
    return new URL(
      `/v1/datagrams/${address.slice(address.lastIndexOf(":") + 1)}`,
      gatewayUrl,
    );
  }

  #warnOfMissingGateway(address: string): void {
    if (!this.#addressesWithoutGateway.has(address)) {
      this.#addressesWithoutGateway.add(address);
      console.warn(`framelog: getGatewayUrl returned no URL for ${address}`);
    }
  }
}
