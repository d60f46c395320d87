# `COPY ... HEADER` took a data row for the header

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** A header `,0`, a blank header, or a value equal to the only column's name made `COPY` succeed without its
first rows.

**Cause.** Title detection ran even if line 1 was a valid header, and blank records were removed before it.

**Fix.** `PostgresReading` tests whether the first 200 records are valid as PostgreSQL reads them. If so, skipping a line,
detecting another delimiter or removing spaces is an error that names the option, and a blank line above data is the header.
Always taking PostgreSQL's reading was rejected: it would load a spreadsheet's real header as a row. Cost: a title above only
text columns needs `HEADER match` or `auto`, and `a, b` needs `DELIMITER ', '`.

**Test.** `CopyRoundTripTest`, whose five option sets all fail on 39e6f95, and
`FileDetectionTest.dataRowIsNotTakenForHeader`.
