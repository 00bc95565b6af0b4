package dev.deltaforge.worker.leader;

import dev.deltaforge.worker.link.Address;
import java.io.Serializable;

/** What a worker says of itself. The zone may be empty. */
public record Member(Address address, String zone, int threads, long scratchBytes)
    implements Serializable {
  /** Ranks how likely it is to fail together with another, which may be null. */
  int sharedFate(Member other) {
    if (other == null || !zone.equals(other.zone)) {
      return 0;
    }
    return address.equals(other.address) ? 3 : address.host().equals(other.address.host()) ? 2 : 1;
  }
}
