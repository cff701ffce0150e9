import type { Transport } from "framelog-client";

export interface Impairment {
  addedRttMs: number;
  lossProbability: number;
}

/** Delays and drops the datagrams of another transport, in both directions. */
export class ImpairedTransport implements Transport {
  onDatagram: Transport["onDatagram"] = () => undefined;
  readonly #inner: Transport;
  readonly #impairment: Impairment;
  #isClosed = false;

  /** Later changes to `impairment` take effect. */
  constructor(inner: Transport, impairment: Impairment) {
    this.#inner = inner;
    this.#impairment = impairment;
    inner.onDatagram = (source, datagram) =>
      this.#scheduleDelivery(() => this.onDatagram(source, datagram));
  }

  send(
    destination: string,
    datagram: Uint8Array<ArrayBuffer>,
    silenceMs?: number,
  ): void {
    this.#scheduleDelivery(() =>
      this.#inner.send(destination, datagram, silenceMs),
    );
  }

  /** The datagrams that are already delayed still go out. */
  close(): void {
    this.#isClosed = true;
    setTimeout(() => this.#inner.close(), this.#impairment.addedRttMs);
  }

  #scheduleDelivery(deliver: () => void): void {
    if (this.#isClosed || Math.random() < this.#impairment.lossProbability) {
      return;
    }
    if (this.#impairment.addedRttMs === 0) {
      deliver();
    } else {
      setTimeout(deliver, this.#impairment.addedRttMs / 2);
    }
  }
}
