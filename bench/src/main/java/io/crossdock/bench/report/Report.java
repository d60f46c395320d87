package io.crossdock.bench.report;

import java.util.List;

/**
 * The outcome of a benchmark. An implementation is a record, whose components are its JSON form.
 */
public interface Report {
  List<Check> checks();

  void appendText(ReportText text);
}
