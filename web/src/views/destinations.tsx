import { api } from "../api";
import { readFilter } from "../filter";
import { asName, count, number } from "../format";
import { useLive } from "../live";
import type { TrackedDestination } from "../messages";
import { Ask } from "../parts/ask";
import { Await } from "../parts/loading";
import { Namesake } from "../parts/namesake";
import { Badge, Card, Empty, Table } from "../parts/ui";
import { silentNote } from "../parts/watched";
import { searchLink, varied, type Params } from "../router";

function Answers({ d }: { d: TrackedDestination }) {
  if (d.excluded || d.answers === undefined) return <Badge tone="plain">{d.excluded ? "excluded" : "no route yet"}</Badge>;
  return <Badge tone={d.answers ? "good" : "warn"}>{d.answers ? "answers" : "does not answer"}</Badge>;
}

export function DestinationsView({ params }: { params: Params }) {
  const live = useLive(JSON.stringify(params), 6000, async (call) =>
    api.listDestinations({ filter: await readFilter(params.only ?? "", call), pageSize: 100, pageToken: params.page }, call),
  );
  const silent = live.data?.destinations.filter((d) => d.answers === false && !d.excluded).length ?? 0;
  return (
    <>
      <h1>Destinations</h1>
      <Namesake text={params.only ?? ""} hrefOf={(only) => varied({ only, page: "" })} />
      {silent > 0 && (
        <p class="banner warn">
          Outages of the {count(silent, "destination")} below that {silent === 1 ? "does" : "do"} not answer {silentNote}
        </p>
      )}
      <Card
        title="By address"
        tools={<Ask fields={{ only: "Prefix, AS or key=value" }} params={params} action="Filter" />}
        note={
          <>
            {live.data?.nextPageToken && <a href={varied({ page: live.data.nextPageToken })}>Next page.</a>} To take them from
            BGP: <code>changewatch destinations sync --bmp</code>
          </>
        }
      >
        <Await
          live={live}
          show={({ destinations }) =>
            destinations.length ? (
              <Table
                rows={destinations}
                keyOf={(d) => d.address}
                columns={[
                  { head: "Address", cell: (d) => <a href={searchLink(d.address)}>{d.address}</a>, plain: true },
                  { head: "Prefix", cell: (d) => d.prefix || "–" },
                  { head: "Origin", cell: (d) => asName(d.asn) || "–" },
                  { head: "State", cell: (d) => <Answers d={d} />, plain: true },
                  { head: "Vantage points", cell: (d) => number(d.vantagePoints), class: "num" },
                  {
                    head: "Labels",
                    cell: (d) =>
                      Object.entries(d.labels)
                        .map((pair) => pair.join("="))
                        .sort()
                        .join(" "),
                    class: "fill wrap faint",
                  },
                ]}
              />
            ) : (
              <Empty>No destination matches.</Empty>
            )
          }
        />
      </Card>
    </>
  );
}
