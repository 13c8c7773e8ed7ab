// All that a view shows is named by the address after the #, so every view is a link.
import { useEffect, useState } from "preact/hooks";

export type Params = Record<string, string | undefined>;

export interface Place {
  parts: string[];
  params: Params;
}

export function link(parts: (string | bigint)[], params: Params = {}): string {
  const query = new URLSearchParams(Object.entries(params).filter((entry): entry is [string, string] => !!entry[1])).toString();
  return "#/" + parts.map((part) => encodeURIComponent(String(part))).join("/") + (query && "?" + query);
}

export function here(): Place {
  const [path = "", query] = location.hash.replace(/^#\/?/, "").split(/\?(.*)/s);
  const params = Object.fromEntries(new URLSearchParams(query));
  try {
    return { parts: path.split("/").filter(Boolean).map(decodeURIComponent), params };
  } catch {
    return { parts: [path], params };
  }
}

/** A link to the present view with some parameters changed. */
export const varied = (params: Params) => link(here().parts, { ...here().params, ...params });

export function go(to: string) {
  location.hash = to;
}

export function usePlace(): Place {
  const [place, setPlace] = useState(here);
  useEffect(() => {
    const moved = () => setPlace(here());
    addEventListener("hashchange", moved);
    moved();
    return () => removeEventListener("hashchange", moved);
  }, []);
  return place;
}

export const eventLink = (id: bigint, params?: Params) => link(["event", id], params);
/** The params may name the event and round from which the path is opened. */
export const pathLink = (vantagePoint: string, destination: string, params?: Params) =>
  link(["path", vantagePoint, destination], params);
export const searchLink = (q: string) => link(["search"], { q });
