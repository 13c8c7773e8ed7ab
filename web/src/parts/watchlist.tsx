// The destinations that are watched more closely than the rest, and what that costs.
import { durationMs } from "@bufbuild/protobuf/wkt";
import { api } from "../api";
import { count, number, packets, span } from "../format";
import { useLive } from "../live";
import type { Reservation } from "../messages";
import { searchLink } from "../router";
import { Await } from "./loading";
import { Card, Empty, Table } from "./ui";

function Reserved({ r }: { r: Reservation }) {
  return (
    <p class={r.overdue ? "note warn" : "note"}>
      {count(Number(r.paths), "path")} on an interval, {r.overdue ? number(r.overdue) : "none"} overdue. Up to{" "}
      {(100 * r.share).toFixed(1)}% of a budget is reserved, or {r.probesPerSecond.toFixed(1)} probes a second at {r.vantagePoint}
      .
    </p>
  );
}

export function Watchlist() {
  const live = useLive("watchlist", 4000, (call) => api.listWatchlist({}, call));
  return (
    <Card
      title="Watchlist"
      note={
        <>
          To set it: <code>changewatch watchlist load FILE</code>
        </>
      }
    >
      <Await
        live={live}
        show={({ rows, reservation }) =>
          rows.length ? (
            <div class="capped">
              {reservation && <Reserved r={reservation} />}
              <Table
                rows={rows.map((row, i) => ({ ...row, i }))}
                keyOf={(row) => row.i}
                columns={[
                  {
                    head: "Destinations",
                    cell: (row) => <a href={searchLink(row.destinations)}>{row.destinations}</a>,
                    class: "fill wrap",
                    plain: true,
                  },
                  { head: "Interval", cell: (row) => (row.interval ? span(durationMs(row.interval)) : "–"), class: "num" },
                  { head: "Packets", cell: (row) => (row.packets ? packets(row.packets) : "–"), plain: true },
                  { head: "Paths", cell: (row) => number(row.paths), class: "num" },
                ]}
              />
            </div>
          ) : (
            <Empty>It is empty, so every path waits for its turn.</Empty>
          )
        }
      />
    </Card>
  );
}
