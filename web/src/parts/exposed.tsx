// The paths that an event did not move, though other flows to their destinations met it.
import { api } from "../api";
import { count, number } from "../format";
import { useLive } from "../live";
import type { Exposure } from "../messages";
import { pathLink } from "../router";
import { Await } from "./loading";
import { Card, Table } from "./ui";

const listed = 100;

export function Exposed({ exposure: { eventId, round, paths } }: { exposure: Exposure }) {
  const live = useLive(`${eventId}/${round}`, 8000, (call) =>
    api.listPaths({ exposedBy: eventId, round, labels: true, pageSize: listed }, call),
  );
  return (
    <Card
      id="exposed"
      title={`${count(Number(paths), "path")} exposed`}
      note={
        <>
          They take another equal-cost branch of the same balancer, so only other flows to their destinations met this event.{" "}
          {paths > listed && (
            <>
              For more than the first {number(listed)}:{" "}
              <code>{`changewatch paths --exposed-by ${eventId} --round ${round}`}</code>
            </>
          )}
        </>
      }
    >
      <Await
        live={live}
        show={(list) => (
          <div class="capped">
            <Table
              rows={list.paths}
              keyOf={(p) => `${p.vantagePoint} ${p.destination}`}
              columns={[
                { head: "From", cell: (p) => p.vantagePoint, plain: true },
                { head: "To", cell: (p) => <a href={pathLink(p.vantagePoint, p.destination)}>{p.destination}</a>, plain: true },
                {
                  head: "Labels",
                  cell: (p) =>
                    Object.entries(p.labels)
                      .map((label) => label.join("="))
                      .join(" "),
                  class: "fill wrap",
                  plain: true,
                },
              ]}
            />
          </div>
        )}
      />
    </Card>
  );
}
