// The one way in which the page reaches its server.
import type { MessageInitShape } from "@bufbuild/protobuf";
import { Code, ConnectError, createClient, type Interceptor } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { Changewatch } from "../gen/changewatch/v1/service_pb";
import { sentence } from "./format";
import type { ListPathsRequestSchema, PathFilterSchema } from "./messages";

export type PathQuery = Exclude<MessageInitShape<typeof ListPathsRequestSchema>, { $typeName: string }>;
export type Filter = MessageInitShape<typeof PathFilterSchema>;

// The token lasts as long as the tab, and is never part of a link.
const tokenKey = "token";
export const token = () => sessionStorage.getItem(tokenKey);
export function setToken(value: string) {
  if (value) sessionStorage.setItem(tokenKey, value);
  else sessionStorage.removeItem(tokenKey);
  location.reload();
}

const authorize: Interceptor = (next) => (req) => {
  if (token()) req.header.set("Authorization", `Bearer ${token()}`);
  return next(req);
};

export const api = createClient(
  Changewatch,
  createConnectTransport({ baseUrl: new URL(".", location.href).href, useBinaryFormat: true, interceptors: [authorize] }),
);

export function explain(error: ConnectError): string {
  if (error.code === Code.DeadlineExceeded || error.code === Code.Canceled) return "The server did not answer in time.";
  if (error.cause instanceof TypeError) return "The server cannot be reached.";
  return sentence(error.rawMessage);
}
