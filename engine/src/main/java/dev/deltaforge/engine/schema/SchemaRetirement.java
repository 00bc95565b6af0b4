package dev.deltaforge.engine.schema;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.BatchSchema.BatchContent;
import dev.deltaforge.engine.schema.InputSchema.SchemaUsage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Store;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retires the schema versions that no batch was written in, such as that of a cancelled deployment.
 *
 * <p>Invariant: the batch log never has a batch of a retired version. The schemas are in another
 * log, so until a version is known to have a batch, each upload commits a {@link #claim} to the
 * schemas before it offers its batch. To retire a version, a process reads the schemas, fences the
 * uploads that have claimed it, searches the batch log, and commits only if the schemas are still
 * those it read. So a batch is found, or is behind the fence, or its claim makes the commit fail,
 * or its claim finds the version retired. A crash at any step leaves nothing to repair. {@code
 * qa/model/schemas.pml} checks this.
 *
 * @param isPreview whether to leave the store as it is. Then the result must not be saved
 */
public record SchemaRetirement(Store store, boolean isPreview) {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaRetirement.class);

  /** Returns whether the upload with this number may offer a batch of this version to the log. */
  public static boolean claim(Store store, String input, int version, long upload) {
    InputSchema after =
        note(store, input, version, usage -> usage.claimedBy(upload, version, store.accepted()));
    return after == null || after.has(version);
  }

  /** Notes that the log has a batch of this version, which spares later uploads their claims. */
  public static void noteWritten(Store store, String input, int version) {
    try {
      var unused = note(store, input, version, usage -> usage.writtenIn(version));
    } catch (DeltaForgeException e) {
      LOG.debug("A later batch will note the schema version.", e);
    }
  }

  /**
   * Returns the schemas to save once no deployment is being built.
   *
   * @param hasFailed whether the newest deployment has failed. Otherwise it is the live one
   */
  public Optional<byte[]> leaving(Graph live, boolean hasFailed, Optional<byte[]> saved) {
    Schemas before = Schemas.parse(saved);
    Schemas after = before;
    for (Input<?> input : live.inputs()) {
      InputSchema schema = before.changed().get(input.name());
      if (schema == null) {
        continue;
      } else if (hasFailed) {
        schema =
            retire(input.name(), schema, it -> it.retiringUnwritten(input.shape()))
                .abandoningAllBut(input.shape());
      }
      // A job that was cancelled just as it was published is live, and needs its fields back.
      boolean isServed =
          SchemaEvolution.hasAllFields(schema.current(), input.shape())
              && (hasFailed || schema.deployed().equals(input.shape()));
      after =
          after.with(
              input.name(),
              isServed || !schema.suits(input) ? schema : schema.alsoFor(input.shape()));
    }
    return after.equals(before) ? saved : Optional.of(after.save());
  }

  /**
   * Returns the schemas to save while a deployment is being built. A job that it superseded just as
   * that was published is live, and needs its fields back.
   */
  public static Optional<byte[]> besideBuild(Graph live, Optional<byte[]> saved) {
    Schemas before = Schemas.parse(saved);
    Schemas after = before;
    for (Input<?> input : live.inputs()) {
      InputSchema schema = before.of(input);
      if (!SchemaEvolution.hasAllFields(schema.current(), input.shape()) && schema.suits(input)) {
        after = after.with(input.name(), schema.alsoKeeping(input.shape()));
      }
    }
    return after.equals(before) ? saved : Optional.of(after.save());
  }

  /**
   * Applies a retirement to what the batch log says. Save the result only in place of {@code seen}.
   */
  InputSchema retire(String input, InputSchema seen, UnaryOperator<InputSchema> retiring) {
    SchemaUsage usage = seen.usage();
    InputSchema proposed = retiring.apply(seen);
    if (proposed.equals(seen) || !usage.hasOpenClaim()) {
      return proposed;
    } else if (!isPreview) {
      store.fenceOffers(usage.lastUpload() + 1);
    }
    int written =
        store
            .contentsOf(input, usage.batchesBefore())
            .mapToInt(BatchContent::versionOf)
            .max()
            .orElse(-1);
    return retiring.apply(seen.with(usage.writtenIn(written)));
  }

  /** Returns the input's saved schema, if any. Once the version has a batch, this costs nothing. */
  private static InputSchema note(
      Store store, String input, int version, UnaryOperator<SchemaUsage> change) {
    UnaryOperator<Schemas> noting =
        all -> {
          InputSchema schema = all.changed().get(input);
          return schema == null || version <= schema.usage().written() || !schema.has(version)
              ? all
              : all.with(input, schema.with(change.apply(schema.usage())));
        };
    Schemas known = Schemas.known(store);
    return (noting.apply(known).equals(known) ? known : Schemas.update(store, noting))
        .changed()
        .get(input);
  }
}
