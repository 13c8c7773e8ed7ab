// Reads what a person types into a search or a filter.
import { Code, ConnectError, type CallOptions } from "@connectrpc/connect";
import { api, type Filter, type PathQuery } from "./api";
import type { Interface } from "./messages";
import { link, pathLink, searchLink } from "./router";

export const isAddress = (text: string) => /^(\d+\.\d+\.\d+\.\d+|[\da-f]*:[\da-f]*:[\da-f:.]*)$/i.test(text);

export const isNumber = (text: string) => /^\d+$/.test(text);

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
  const [, sourceKey, sourceValue] = /^from:([^=]+)=(.+)$/s.exec(text) ?? [];
  if (sourceKey && sourceValue) return { vantagePointLabels: { [sourceKey]: sourceValue } };
  if (text.startsWith(vantageMark) && text !== vantageMark) return { vantagePoint: text.slice(vantageMark.length) };
  const asn = Number(/^(?:as ?)?(\d+)$/i.exec(text)?.[1]);
  if (asn > 0 && asn < 2 ** 32) return { asn };
  if (isAddress(text.split("/")[0]!)) return { prefix: text };
  const [, key, value] = /^([^=]+)=(.+)$/s.exec(text) ?? [];
  return key && value ? { labels: { [key === "*" ? "" : key]: value } } : { vantagePoint: text };
}

/** The text that picks a value under any label. */
export const labelText = (value: string) => "*=" + value;

const alike = (a: string, b: string) => a.toLowerCase() === b.toLowerCase();

/** The one that is so named or, failing that, in another case. */
export const findNamed = <T extends { name: string }>(all: T[], name: string) =>
  all.find((one) => one.name === name) ?? all.find((one) => alike(one.name, name));

/** The inventory's own spelling of a router, an interface or the port of a sub-interface, if text names one of these. */
export const hopNamed = (ports: Interface[], text: string) =>
  ports
    .flatMap((p) => [p.router, `${p.router}:${p.name}`, `${p.router} ${p.name}`, `${p.router}:${p.name.replace(/\.\d*$/, "")}`])
    .find((name) => alike(name, text));

export const mostPorts = 1000;

/** Whether a filter picks any path, or any event. A removed destination keeps its past. */
export async function picksAny(filter: Filter, call: CallOptions): Promise<boolean> {
  if ((await api.countPaths({ filter }, call)).paths) return true;
  for (let pageToken = ""; ;) {
    const page = await api.listEvents({ filter, orAtAsn: !!filter.asn, pageSize: 1, pageToken }, call);
    if (page.events.length || !(pageToken = page.nextPageToken)) return page.events.length > 0;
  }
}

/** Reads text with the cluster's help: a number, a name or even key=value may be a label's value, and a label may hold spaces or be several. */
export async function readFilter(text: string, call: CallOptions): Promise<Filter> {
  const [filter, label] = [filterOf(text), filterOf(labelText(text))];
  const isName = !!text && filter.vantagePoint === text;
  const vantagePoint = isName && findNamed((await api.listVantagePoints({}, call)).vantagePoints, text)?.name;
  if (vantagePoint) return { vantagePoint };
  if (isName) return (await picksAny(label, call)) ? label : filter;
  if (isNumber(text)) return (await picksAny(label, call)) && !(await picksAny(filter, call)) ? label : filter;
  if (filter.labels && !text.startsWith("*=") && !(await picksAny(filter, call)) && (await picksAny(label, call))) return label;
  const [key = "", value = ""] = Object.entries(filter.labels ?? {})[0] ?? [];
  if (!/\s|,.*=/.test(key + value) || (await picksAny(filter, call))) return filter;
  const parts = text.split(/[\s,]+(?=[^\s,=]+=)/);
  const labels: Record<string, string> = Object.assign({}, ...parts.map((part) => filterOf(part).labels));
  if (parts.length > 1 && Object.keys(labels).length === parts.length) return { labels };
  const lack = `no path leads to the label "${key}" with the value "${value}"`;
  throw new ConnectError(`${lack}. If you meant several things, give one thing at a time`, Code.InvalidArgument);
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

export type Narrowing = Pick<PathQuery, "filter" | "through">;

/** Reads a filter on an event's paths. An address that none of them leads to is taken for a hop. */
export async function narrowing(
  text: string,
  among: Pick<PathQuery, "eventId" | "round">,
  call: CallOptions,
): Promise<Narrowing> {
  if (text.startsWith(hopMark) && text !== hopMark) return { through: text.slice(hopMark.length) };
  if (text && !isNumber(text) && filterOf(text).vantagePoint === text) return byName(text, call);
  const filter = await readFilter(text, call);
  const isHop = isAddress(text) && !(await api.countPaths({ ...among, filter }, call)).paths;
  return isHop ? { through: text } : { filter };
}

/** Reads a filter that may also name a router or port of the inventory, or any hop by its mark. */
export async function readPlaceOrFilter(text: string, call: CallOptions): Promise<Narrowing> {
  if (text.startsWith(hopMark) && text !== hopMark) return { through: text.slice(hopMark.length) };
  const filter = await readFilter(text, call);
  if (!text || filter.vantagePoint !== text) return { filter };
  return byName(text, call);
}

async function byName(name: string, call: CallOptions): Promise<Narrowing> {
  const vantagePoint = findNamed((await api.listVantagePoints({}, call)).vantagePoints, name)?.name;
  if (vantagePoint) return { filter: { vantagePoint } };
  const { interfaces } = await api.listInventory({ search: name, limit: mostPorts }, call);
  const [through, filter] = [hopNamed(interfaces, name), filterOf(labelText(name))];
  if (through) return { through };
  if (await picksAny(filter, call)) return { filter };
  if (/[,:]/.test(name)) return { through: name }; // several hops, or a port as only the server can read it
  throw new ConnectError(`no vantage point, router or label is called "${name}"`, Code.InvalidArgument);
}
