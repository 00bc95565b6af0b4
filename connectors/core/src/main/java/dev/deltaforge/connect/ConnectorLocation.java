package dev.deltaforge.connect;

import dev.deltaforge.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Says where a connector may run. A <em>home</em> is a store's identity, a space, and a location.
 * The location counts too, since the clone of a whole volume shows no other sign of being a copy.
 */
public record ConnectorLocation(Store store) {
  /** Returns the home of this process's store. */
  public String own() {
    return store.identity() + " " + real(store.storage().location());
  }

  /** Returns whether {@code home} is this store's, at one of a connector's {@code homes}. */
  boolean include(Set<String> homes, String home) {
    Optional<String> place = placeOf(home);
    return place.isPresent() && homes.stream().map(this::placeOf).anyMatch(place::equals);
  }

  /** Returns them with this store's, and without any other store's. */
  Set<String> withOwn(Set<String> homes) {
    Set<String> next = new TreeSet<>(homes);
    next.removeIf(home -> placeOf(home).isEmpty());
    if (!include(next, own())) {
      next.add(own());
    }
    return next;
  }

  /** Format 6 saved the location alone. */
  private Optional<String> placeOf(String home) {
    if (home.matches("(?s)(/|[\\w+.-]+:/).*")) {
      return store.identity().isOfCopy() ? Optional.empty() : Optional.of(real(home));
    }
    String prefix = store.identity() + " ";
    return home.startsWith(prefix)
        ? Optional.of(real(home.substring(prefix.length())))
        : Optional.empty();
  }

  private static String real(String location) {
    try {
      return location.startsWith("/") ? Path.of(location).toRealPath().toString() : location;
    } catch (IOException onAnotherMachine) {
      return location;
    }
  }
}
