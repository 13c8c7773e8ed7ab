// Reads what a person types into a search or a filter.
import { Code, ConnectError, type CallOptions } from "@connectrpc/connect";
import { api, type Filter, type PathQuery } from "./api";
import { link, pathLink, searchLink } from "./router";

export const isAddress = (text: string) => /^(\d+\.\d+\.\d+\.\d+|[\da-f]*:[\da-f]*:[\da-f:.]*)$/i.test(text);

/** One spelling for each address. */
export function canonical(address: string): string {
  try {
    return new URL(`http://[${address}]`).hostname.slice(1, -1);
  } catch {
    return address; // it is not IPv6
  }
}

const vantageMark = "vp:";

/** The text that picks a vantage point, even one that is named like something else. */
export const vantageText = (name: string) =>
  filterOf(name).vantagePoint === name && !name.startsWith(hopMark) ? name : vantageMark + name;

/** Reads what a person typed as an AS, an address or prefix, a label, or else a vantage point. */
export function filterOf(text: string): Filter {
  if (text.startsWith(vantageMark) && text !== vantageMark) return { vantagePoint: text.slice(vantageMark.length) };
  const asn = Number(/^(?:as ?)?(\d+)$/i.exec(text)?.[1]);
  if (asn > 0 && asn < 2 ** 32) return { asn };
  if (isAddress(text.split("/")[0]!)) return { prefix: text };
  const [, key, value] = /^([^=]+)=(.+)$/s.exec(text) ?? [];
  return key && value ? { labels: { [key]: value } } : { vantagePoint: text };
}

/** A label may hold spaces, so only the lack of such a label shows that several things were meant. */
export async function refuseSeveral(filter: Filter, call: CallOptions) {
  const [key = "", value = ""] = Object.entries(filter.labels ?? {})[0] ?? [];
  if (/\s/.test(key + value) && !(await api.countPaths({ filter }, call)).paths) {
    const lack = `no path leads to the label "${key}" with the value "${value}"`;
    throw new ConnectError(`${lack}. If you meant several things, give one thing at a time`, Code.InvalidArgument);
  }
}

/** Where a search leads: straight to an event or a path if it names one. */
export function destinationOf(text: string): string {
  const id = /^(?:#|event )(\d+)$/i.exec(text)?.[1];
  const [, vantagePoint, address] = /^(.+?)\s+(\S+)$/.exec(text) ?? [];
  return id
    ? link(["event", id])
    : vantagePoint && address && isAddress(address)
      ? pathLink(vantagePoint, address)
      : searchLink(text);
}

const hopMark = "hop:";

/** The text that picks a hop, even one that is a destination too. */
export const hopText = (name: string) => hopMark + name;

/** Reads a filter on an event's paths. An address that none of them leads to, or a name of no vantage point, is taken for a hop. */
export async function narrowing(
  text: string,
  among: Pick<PathQuery, "eventId" | "round">,
  call: CallOptions,
): Promise<Pick<PathQuery, "filter" | "through">> {
  if (text.startsWith(hopMark) && text !== hopMark) return { through: text.slice(hopMark.length) };
  const filter = filterOf(text);
  await refuseSeveral(filter, call);
  const isEnd = isAddress(text)
    ? (await api.countPaths({ ...among, filter }, call)).paths > 0
    : filter.vantagePoint !== text ||
      !text ||
      (await api.listVantagePoints({}, call)).vantagePoints.some((vp) => vp.name === text);
  return isEnd ? { filter } : { through: text };
}
