// A ranking that is cut says so, and offers the rest.
import { number } from "../format";
import { varied, type Params } from "../router";

const [usualRows, mostRows] = [50, 1000];

export const rowsAsked = (params: Params) => (params.rows ? mostRows : usualRows);

export function MoreRows({ rows, params }: { rows?: number; params: Params }) {
  if (!rows) return null;
  return (
    <p class="note">
      Rows left out: {number(rows)}.{" "}
      {params.rows ? "Narrow the question to see them." : <a href={varied({ rows: "more" })}>Show more</a>}
    </p>
  );
}
