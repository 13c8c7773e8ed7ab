// Addresses and prefixes as strings of bits, so that one holds another if it begins it.
import { canonical } from "./filter";

function groupsOf(address: string): number[] {
  const [head = [], tail = []] = canonical(address)
    .split("::")
    .map((part) => part.split(":").filter(Boolean));
  return [...head, ...Array<string>(Math.max(0, 8 - head.length - tail.length)).fill("0"), ...tail].map((g) => parseInt(g, 16));
}

function bitsOf(prefix: string): string {
  const [address = "", length] = prefix.split("/");
  const [version, groups, width] = address.includes(":")
    ? ["6", groupsOf(address), 16]
    : ["4", address.split(".").map(Number), 8];
  const bits = groups.map((group) => group.toString(2).padStart(width, "0")).join("");
  return version + bits.slice(0, length ? Number(length) : undefined);
}

export const holds = (outer: string, inner: string) => bitsOf(inner).startsWith(bitsOf(outer));
