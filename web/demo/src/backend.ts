// The endpoints of `framelog play`, which stands in for a studio's matchmaker.

const REQUEST_TIMEOUT_MS = 15_000;

export interface Server {
  clientAddress: string;
  gatewayUrl: string;
  isRunning: boolean;
}

export interface Ticket {
  roomId: string;
  token: string;
  frameLimit: number;
}

async function sendRequest(method: string, path: string): Promise<Response> {
  const response = await fetch(`/demo/${path}`, {
    method,
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response;
}

export async function listServers(): Promise<Server[]> {
  return (await (await sendRequest("GET", "servers")).json()) as Server[];
}

export async function killServer(index: number): Promise<void> {
  await sendRequest("POST", `servers/${index}/kill`);
}

export async function createMatch(): Promise<Ticket> {
  return (await (await sendRequest("POST", "matches")).json()) as Ticket;
}

export async function listBotHashes(roomId: string): Promise<string[]> {
  return (await (
    await sendRequest("GET", `matches/${roomId}/bot-hashes`)
  ).json()) as string[];
}
