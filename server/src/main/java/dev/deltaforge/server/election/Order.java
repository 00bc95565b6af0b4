package dev.deltaforge.server.election;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.deltaforge.engine.export.Format;
import dev.deltaforge.engine.ingest.Submission.Kind;
import dev.deltaforge.engine.report.Mode;
import java.util.List;

/** Work that needs the cluster, and so the leader. To carry one out twice does no harm. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @Type(Order.Run.class),
  @Type(Order.Repair.class),
  @Type(Order.TakeOver.class),
  @Type(Order.Explain.class),
  @Type(Order.ListWorkers.class),
  @Type(Order.Verify.class),
  @Type(Order.Cancel.class),
  @Type(Order.Export.class),
  @Type(Order.ExportInputs.class)
})
public sealed interface Order {
  record Run(Mode mode) implements Order {}

  /** A full run, unless the latest version no longer names the damaged file. */
  record Repair(String file) implements Order {}

  record TakeOver(String id, String input, Kind kind, List<String> locations) implements Order {}

  record Explain() implements Order {}

  record ListWorkers() implements Order {}

  record Verify(long version) implements Order {}

  /** Stops the run and the verifications under way. */
  record Cancel() implements Order {}

  record Export(long version, List<String> tables, Format format, String folder) implements Order {}

  record ExportInputs(long version, List<String> inputs, String folder) implements Order {}
}
