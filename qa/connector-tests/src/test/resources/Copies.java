import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import java.util.List;

/** Copies an input for each kind of source to a table. */
public final class Copies implements Job {
  public record Item(long id, String text) {}

  @Override
  public void define(Pipeline pipeline) {
    for (String name : List.of("files", "messages", "chained")) {
      pipeline.output(name, pipeline.input(Input.of(name, Item.class, "id")), "id");
    }
  }
}
