// A trace to any address, tracked or not. A link fills the form in, and only the button sends probes.
import { ConnectError } from "@connectrpc/connect";
import { useRef, useState } from "preact/hooks";
import { api } from "../api";
import { asName, ending, packets, when } from "../format";
import { useLive, type Live } from "../live";
import { Stop, type GetRouteResponse } from "../messages";
import { Await } from "../parts/loading";
import { Card, Empty, Table } from "../parts/ui";
import { pathLink, varied, type Params } from "../router";
import { traceTimeout } from "./path";

export function TraceView({ params }: { params: Params }) {
  const probers = useLive("vantage points", 4000, (call) => api.listVantagePoints({}, call));
  const [answer, setAnswer] = useState<Live<GetRouteResponse[]>>();
  const asking = useRef<AbortController>(undefined);
  // An answer belongs to the values that were sent, so it goes when they change.
  const forget = () => {
    asking.current?.abort();
    setAnswer(undefined);
  };
  const trace = (event: SubmitEvent) => {
    event.preventDefault();
    const form = new FormData(event.currentTarget as HTMLFormElement);
    setAnswer({});
    const { signal } = (asking.current = new AbortController());
    const own = { protocol: String(form.get("protocol")), port: Number(form.get("port")), size: Number(form.get("size")) };
    const req = {
      vantagePoint: String(form.get("from") ?? ""),
      destination: String(form.get("to")).trim(),
      packets: own.protocol || own.port || own.size ? own : undefined,
    };
    history.replaceState(history.state, "", varied({ from: req.vantagePoint, to: req.destination })); // for Back to fill the form in
    const flows = Number(form.get("flows"));
    const traceAll = async () => {
      const all: GetRouteResponse[] = [];
      for (let flow = Math.min(flows, 1); flow <= flows; flow++)
        all.push(await api.trace({ ...req, flow }, { signal, timeoutMs: traceTimeout }));
      return all;
    };
    traceAll().then(
      (data) => signal.aborted || setAnswer({ data }),
      (thrown: unknown) => signal.aborted || setAnswer({ error: ConnectError.from(thrown) }),
    );
  };
  const form = (
    <form class="tools" onSubmit={trace} onInput={forget}>
      <select name="from" aria-label="Vantage point">
        {probers.data?.vantagePoints.map((vp) => (
          <option key={vp.name} value={vp.name} selected={vp.name === params.from}>
            {vp.online ? vp.name : `${vp.name} (offline)`}
          </option>
        ))}
      </select>
      <input name="to" aria-label="Address" placeholder="Address" defaultValue={params.to} autocomplete="off" required />
      <select name="protocol" aria-label="Protocol">
        <option value="">usual protocol</option>
        {["icmp", "udp", "tcp"].map((name) => (
          <option key={name}>{name}</option>
        ))}
      </select>
      <input name="port" aria-label="Port" placeholder="Port" type="number" min={1} max={65535} />
      <input name="size" aria-label="Size in bytes" placeholder="Bytes" type="number" min={64} max={1500} />
      <input name="flows" aria-label="Flows" placeholder="Flows" type="number" min={1} max={64} />
      <button disabled={answer && !answer.data && !answer.error}>Trace</button>
    </form>
  );
  return (
    <>
      <h1>Trace</h1>
      <Card
        title="To any address that is not excluded"
        tools={form}
        note="It needs an operator or admin token, and keeps within the budget."
      >
        {answer && <Await live={answer} show={(all) => (all.length > 1 ? <Flows all={all} /> : <Traced res={all[0]!} />)} />}
      </Card>
    </>
  );
}

/** Each route that the flows took, once. */
function Flows({ all }: { all: GetRouteResponse[] }) {
  const key = ({ route }: GetRouteResponse) => `${route!.stop} ${route!.hops}`;
  return (
    <>
      {[...new Set(all.map(key))].map((its) => {
        const alike = all.filter((res) => key(res) === its);
        return (
          <section key={its}>
            <h3>
              {alike.length} of {all.length} flows {alike[0]!.route!.stop === Stop.REACHED ? "arrived" : "did not arrive"}
            </h3>
            <Traced res={alike[0]!} />
          </section>
        );
      })}
    </>
  );
}

function Traced({ res }: { res: GetRouteResponse }) {
  const r = res.route!;
  return (
    <>
      {!r.hops.length && <Empty>Nothing answered, not even the first router.</Empty>}
      {r.hops.length > 0 && (
        <Table
          rows={r.hops.map((address, i) => ({ address, ttl: i + 1, ...r.details[i] }))}
          keyOf={(hop) => hop.ttl}
          columns={[
            { head: "TTL", cell: (hop) => hop.ttl, class: "num" },
            { head: "Hop", cell: (hop) => <code>{hop.address}</code>, plain: true },
            { head: "AS", cell: (hop) => asName(hop.asn), plain: true },
            { head: "ms", cell: (hop) => (hop.rttMs ? hop.rttMs.toFixed(1) : "–"), class: "num" },
            { head: "Name", cell: (hop) => hop.name, class: "fill wrap", plain: true },
          ]}
        />
      )}
      <p class="note">
        At {when(r.measuredAt)} UTC the route {ending(r)}
        {res.packets && `, by ${packets(res.packets)}`}.{" "}
        {res.oneOff ? (
          "This is no tracked path's own trace, so it was not stored."
        ) : (
          <a href={pathLink(res.vantagePoint, res.destination)}>Its history</a>
        )}
      </p>
    </>
  );
}
