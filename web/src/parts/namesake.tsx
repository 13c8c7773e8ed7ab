import { api } from "../api";
import { filterOf, isNumber, labelText, picksAny, readFilter, vantageText } from "../filter";
import { useLive } from "../live";

type Props = { text: string; hrefOf: (text: string) => string };

/** Says so if text could have been read in another way. */
export function Namesake({ text, hrefOf }: Props) {
  return (
    <>
      {isNumber(text) && filterOf(text).asn && <ASOrLabel text={text} hrefOf={hrefOf} />}
      {text && vantageText(text) !== text && <Found name={text} href={hrefOf(vantageText(text))} />}
    </>
  );
}

function ASOrLabel({ text, hrefOf }: Props) {
  const { data } = useLive(text, 4000, async (call) => {
    const isLabel = await picksAny(filterOf(labelText(text)), call);
    return { asOf: undefined, read: isLabel ? await readFilter(text, call) : undefined };
  });
  if (!data?.read) return null;
  return data.read.asn ? (
    <p class="banner info">
      {text} is read as an AS, and is also a label's value. <a href={hrefOf(labelText(text))}>Search for that</a>
    </p>
  ) : (
    <p class="banner info">
      {text} is a label's value. <a href={hrefOf("AS" + text)}>Search for AS{text}</a>
    </p>
  );
}

function Found({ name, href }: { name: string; href: string }) {
  const { data } = useLive("vantage points", 4000, (call) => api.listVantagePoints({}, call));
  return data?.vantagePoints.some((vp) => vp.name === name) ? (
    <p class="banner info">
      {name} is also the name of a vantage point. <a href={href}>Show its paths</a>
    </p>
  ) : null;
}
