package dev.deltaforge.server.routes;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.store.read.TableChanges;
import io.javalin.http.Context;
import java.util.List;
import java.util.stream.Stream;

/** A table's changes, in the form that a request asks for. */
final class FeedBody {
  private enum Form {
    ROWS,
    UPSERT
  }

  private FeedBody() {}

  static StreamedResponses.Body of(Context request, TableChanges changes) {
    var given = new RequestParameters(request);
    List<String> fields =
        given.all("fields").stream().flatMap(names -> Stream.of(names.split(","))).toList();
    List<String> key = given.all("key");
    if (given.choice("format", Form.values()) == Form.UPSERT) {
      Usage.require(key.isEmpty(), "'key' does not go with format=upsert.");
      return CompressedBody.forRequest(request, out -> changes.writeUpsertsTo(out, fields));
    } else if (!fields.isEmpty()) {
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, "'fields' needs format=upsert.");
    }
    return CompressedBody.forRequest(request, out -> changes.writeTo(out, key));
  }
}
