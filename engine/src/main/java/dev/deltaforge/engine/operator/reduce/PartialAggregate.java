package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.reduce.Combiner.PartialValues;
import dev.deltaforge.engine.operator.skew.SkewedKeys;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;
import java.util.Optional;

/**
 * The skew path of an ordered or mergeable reducer. The values of a hot key are hashed over all
 * partitions and combined there, and only the partial values go on to the {@link FinalAggregate} in
 * the key's owning partition.
 *
 * <p>An addition may come here or go straight to the owner. Once a key has values here, {@link
 * SkewedKeys.Router} brings all its retractions here first, and one that finds no match is
 * forwarded to the owner. So a retraction meets its addition, and a key turns hot without moving
 * any state and without coordination.
 *
 * @param owner the channel of the final aggregate
 */
public record PartialAggregate<V>(String name, Shape key, Combiner<V, ?> combiner, int owner)
    implements Operator {
  @Override
  public Kind kind() {
    return combiner.kind();
  }

  @Override
  public List<String> sets() {
    return combiner.sets(set());
  }

  @Override
  public List<String> auditedSets() {
    return combiner.valueSets(set());
  }

  /** A key that is missing from the list would have its retractions sent to the wrong place. */
  @Override
  public Optional<String> violationIn(State next) {
    long listed = hotKeysIn(next).stream().mapToLong(HotKey::rows).sum();
    long saved = auditedSets().stream().mapToLong(set -> next.digest(set).rows()).sum();
    return listed == saved
        ? Optional.empty()
        : Optional.of(
            "there are %d values in the list of skewed keys, but %d rows in %s"
                .formatted(listed, saved, auditedSets()));
  }

  @Override
  public Placement placement() {
    return Placement.SKEW_PATH;
  }

  @Override
  public void copyNotes(State from, StateEdit to) {
    SkewedKeys.copy(from, to, name);
  }

  @Override
  public List<HotKey> hotKeysIn(State state) {
    return SkewedKeys.listedIn(state, name);
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    GroupCursor group = new GroupCursor(delta, key);
    Combiner.Pass<V> pass = combiner.openForPieces(context, set(), group);
    Matched matched = new Matched(group, context);
    RowWriter row = new RowWriter();
    context.forEachKey(
        group,
        () -> {
          matched.values = 0;
          Combiner.Change<V> change = pass.apply(matched);
          if (change != null) {
            sendToOwner(change.before(), -1, group, row, context);
            sendToOwner(change.after(), 1, group, row, context);
          }
          SkewedKeys.count(context, group, matched.values);
        });
    context.declarePassedOn(matched.forwarded.digest());
  }

  private void sendToOwner(
      List<V> partials, int weight, GroupCursor group, RowWriter row, OperatorContext context) {
    for (V partial : partials) {
      row.truncate(0).writeBytes(group.key().bytes(), 0, group.key().length());
      combiner.writeValue(row, partial);
      PartialValues.mark(row);
      context.route(row, group.key().length());
      context.send(owner, row, weight);
    }
  }

  /** The group's rows, less the retractions of values that are saved in the owning partition. */
  private final class Matched extends Cursor {
    private final GroupCursor group;
    private final OperatorContext context;
    private final List<ZSetCursor> saved;
    private final RowWriter unmatched = new RowWriter();
    private final Digest.Sum forwarded = new Digest.Sum();
    private long values;

    Matched(GroupCursor group, OperatorContext context) {
      this.group = group;
      this.context = context;
      this.saved = combiner.valueSets(set()).stream().map(context::saved).toList();
    }

    @Override
    public boolean next() {
      while (group.next()) {
        standOn(group);
        if (weight < 0) {
          weight = Math.max(weight, -savedCopies());
        }
        if (weight != group.weight()) {
          unmatched.truncate(0).writeBytes(row, 0, length);
          context.route(unmatched, group.key().length());
          context.send(owner, unmatched, group.weight() - weight);
          forwarded.add(row, length, group.weight() - weight);
        }
        if (weight != 0) {
          values += weight;
          return true;
        }
      }
      return false;
    }

    private long savedCopies() {
      long copies = 0;
      for (ZSetCursor set : saved) {
        copies += set.weightOf(row, length);
      }
      return copies;
    }
  }
}
