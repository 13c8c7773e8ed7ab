package export

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// rowsPerGroup bounds memory, since Parquet holds a whole row group until it is written.
const rowsPerGroup = 100_000

type csvWriter[R row] struct{ out *csv.Writer }

func newCSVWriter[R row](w io.Writer) (csvWriter[R], error) {
	var header []string
	for _, column := range parquet.SchemaOf(new(R)).Fields() {
		header = append(header, column.Name())
	}
	out := csv.NewWriter(w)
	return csvWriter[R]{out}, out.Write(header)
}

func (w csvWriter[R]) Write(r R) error {
	cells := r.cells()
	for i, cell := range cells {
		cells[i] = inert(cell)
	}
	return w.out.Write(cells)
}

func (w csvWriter[R]) Close() error {
	w.out.Flush()
	return w.out.Error()
}

// inert keeps a spreadsheet from running a cell as a formula.
func inert(cell string) string {
	if text := strings.TrimSpace(cell); text != "" && strings.ContainsAny(text[:1], "=+-@") {
		return "'" + cell
	}
	return cell
}

type parquetWriter[R row] struct{ *parquet.GenericWriter[R] }

func newParquetWriter[R row](w io.Writer) parquetWriter[R] {
	return parquetWriter[R]{parquet.NewGenericWriter[R](w,
		parquet.Compression(&parquet.Zstd),
		parquet.MaxRowsPerRowGroup(rowsPerGroup),
		parquet.KeyValueMetadata(VersionKey, strconv.Itoa(version)),
	)}
}

func (w parquetWriter[R]) Write(r R) error {
	_, err := w.GenericWriter.Write([]R{r})
	return err
}
