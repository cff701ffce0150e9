export { FramelogError } from "./abi.js";
export { Framelog, type ConnectOptions } from "./framelog.js";
export {
  GatewayTransport,
  type GatewayOptions,
  type GatewayProtocol,
} from "./gateway.js";
export type { Session } from "./session.js";
export type * from "./types.js";
