package show

import (
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
)

// Imported writes what an import stored and skipped.
func Imported(w io.Writer, total *api.ImportResponse) {
	fmt.Fprintf(w, "Traces stored: %s.\n", Number(total.GetStored()))
	if len(total.GetSkipped()) > 0 {
		fmt.Fprintf(w, "Skipped: %s.\n", Counts(total.GetSkipped()))
	}
}
