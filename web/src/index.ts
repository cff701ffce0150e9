export { FramelogError } from "./abi.js";
export {
  Framelog,
  type ConnectOptions,
  type LocalOptions,
} from "./framelog.js";
export {
  GatewayTransport,
  type GatewayOptions,
  type GatewayProtocol,
} from "./gateway.js";
export { probeRegion, type RegionReport } from "./region-probe.js";
export type { Session } from "./session.js";
export type * from "./types.js";
