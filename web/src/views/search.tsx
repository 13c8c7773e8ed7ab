import { api, type Filter } from "../api";
import { useLive } from "../live";
import type { Suspect } from "../messages";
import { EventTable, NoEvents } from "../parts/eventlist";
import { Await } from "../parts/loading";
import { PathTable } from "../parts/paths";
import { Card, Empty, Table } from "../parts/ui";
import { link, pathLink, searchLink, type Params } from "../router";
import { VantagePointTable } from "./cluster";

const isAddress = (text: string) => /^(\d+\.\d+\.\d+\.\d+|[\da-f]*:[\da-f]*:[\da-f:.]*)$/i.test(text);

/** Reads what a person typed as an AS, an address or prefix, a label, or else a vantage point. */
export function filterOf(text: string): Filter {
  const asn = Number(/^as ?(\d+)$/i.exec(text)?.[1]);
  if (asn > 0 && asn < 2 ** 32) return { asn };
  if (isAddress(text.split("/")[0]!)) return { prefix: text };
  const [, key, value] = /^([^=]+)=(.+)$/s.exec(text) ?? [];
  return key && value ? { labels: { [key]: value } } : { vantagePoint: text };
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

export function SearchView({ params }: { params: Params }) {
  const q = params.q ?? "";
  const filter = filterOf(/^\d+$/.test(q) ? `AS${q}` : q);
  return (
    <>
      <h1>
        <span class="faint">Search</span> {q}
      </h1>
      {!q ? (
        <Empty>Search by address, prefix, AS, label (customer=acme), vantage point or router.</Empty>
      ) : filter.vantagePoint ? (
        <ByName name={q} params={params} />
      ) : (
        <>
          {filter.asn && <Suspected id={q} test={(s) => s.asn === filter.asn} />}
          {isAddress(q) && <Suspected id={q} test={(s) => s.address === q.toLowerCase()} />}
          {isAddress(q) && (
            <Card title="Paths through it">
              <PathTable query={{ through: q }} params={params} param="through" />
            </Card>
          )}
          <Matching filter={filter} params={params} way="to" />
        </>
      )}
    </>
  );
}

function Matching({ filter, params, way }: { filter: Filter; params: Params; way: string }) {
  const events = useLive(JSON.stringify(filter), 4000, (call) => api.listEvents({ filter, pageSize: 20 }, call));
  return (
    <>
      <Card
        title={`Events that moved paths ${way} it`}
        note={events.data?.events.length ? "Only the paths that match are counted." : ""}
      >
        <Await
          live={events}
          show={(list) => (list.events.length ? <EventTable events={list.events} asOf={list.asOf} /> : <NoEvents list={list} />)}
        />
      </Card>
      <Card title={`Paths ${way} it`}>
        <PathTable query={{ filter }} params={params} />
      </Card>
    </>
  );
}

function Suspected({ id, test }: { id: string; test: (s: Suspect) => boolean }) {
  const { data } = useLive(id, 4000, (call) => api.listEvents({ pageSize: 1000 }, call));
  const events = data?.events.filter((e) => e.suspects.some(test)).slice(0, 20);
  return events?.length ? (
    <Card title="Recent events in which it is a suspect">
      <EventTable events={events} asOf={data?.asOf} />
    </Card>
  ) : null;
}

function ByName({ name, params }: { name: string; params: Params }) {
  const all = useLive("vantage points", 4000, (call) => api.listVantagePoints({}, call));
  const ports = useLive(name, 4000, (call) => api.listInventory({ search: name, limit: 100 }, call)).data?.interfaces ?? [];
  const like = (all.data?.vantagePoints ?? []).filter((vp) => vp.name.toLowerCase().includes(name.toLowerCase()));
  const exact = like.filter((vp) => vp.name === name);
  return (
    <>
      {like.length > 0 && (
        <Card title="Vantage points">
          <VantagePointTable rows={exact.length ? exact : like} asOf={all.data?.asOf} />
        </Card>
      )}
      {exact.length > 0 && <Matching filter={{ vantagePoint: name }} params={params} way="from" />}
      {ports.length > 0 && (
        <Card title="Inventory">
          <Table
            rows={ports}
            keyOf={(p) => p.address}
            columns={[
              {
                head: "Address",
                cell: (p) => (
                  <a href={searchLink(p.address)}>
                    <code>{p.address}</code>
                  </a>
                ),
              },
              { head: "Router", cell: (p) => p.router },
              { head: "Interface", cell: (p) => p.name },
              { head: "Site", cell: (p) => p.site, class: "fill" },
            ]}
          />
        </Card>
      )}
      {like.length + ports.length === 0 && (
        <Await live={all} show={() => <Empty>No vantage point or router has such a name.</Empty>} />
      )}
    </>
  );
}
