// The operator's own ASes and their neighbours.
import { api } from "../api";
import { asName, words } from "../format";
import { useLive } from "../live";
import { Relation } from "../messages";
import { searchLink } from "../router";
import { Await } from "./loading";
import { Card, Empty, Table } from "./ui";

export function Networks() {
  const live = useLive("networks", 4000, (call) => api.listNetworks({}, call));
  return (
    <Card
      title="Our networks and neighbours"
      note={
        <>
          To name them: <code>changewatch networks load FILE</code>
        </>
      }
    >
      <Await
        live={live}
        show={({ networks }) =>
          networks.length ? (
            <div class="capped">
              <Table
                rows={networks}
                keyOf={(n) => n.asn}
                columns={[
                  { head: "AS", cell: (n) => <a href={searchLink(asName(n.asn))}>{asName(n.asn)}</a>, plain: true },
                  { head: "Relation", cell: (n) => words(Relation[n.relation]), plain: true },
                  { head: "Name", cell: (n) => n.name, class: "wrap", plain: true },
                  { head: "Addresses", cell: (n) => n.addresses.join(" "), class: "fill wrap faint", plain: true },
                ]}
              />
            </div>
          ) : (
            <Empty>None is named, so no event can say whether it is ours.</Empty>
          )
        }
      />
    </Card>
  );
}
