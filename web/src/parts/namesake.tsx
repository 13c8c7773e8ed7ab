import { api } from "../api";
import { vantageText } from "../filter";
import { useLive } from "../live";

/** Says so if text that was read as an AS, an address or a label is also the name of a vantage point. */
export function Namesake({ text, hrefOf }: { text: string; hrefOf: (text: string) => string }) {
  return text && vantageText(text) !== text ? <Found name={text} href={hrefOf(vantageText(text))} /> : null;
}

function Found({ name, href }: { name: string; href: string }) {
  const { data } = useLive("vantage points", 4000, (call) => api.listVantagePoints({}, call));
  return data?.vantagePoints.some((vp) => vp.name === name) ? (
    <p class="banner info">
      {name} is also the name of a vantage point. <a href={href}>Show its paths</a>
    </p>
  ) : null;
}
