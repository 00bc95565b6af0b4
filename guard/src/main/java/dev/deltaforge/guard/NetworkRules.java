package dev.deltaforge.guard;

import java.net.InetAddress;

/** Only a costly map may use the network, because only its answers are saved. */
record NetworkRules(Guard guard) {

  Object use(String action) {
    if (guard.policy().costly()) {
      return Hook.PROCEED;
    }
    throw guard.refuse(
        action,
        "Only a costly map's function may use the network. Move the call into one, or fetch the"
            + " data beforehand and deploy it with --file NAME=PATH.");
  }

  /** Loggers ask for the machine's name as they start. */
  Object localHost() {
    return guard.policy().costly() ? Hook.PROCEED : InetAddress.getLoopbackAddress();
  }

  /** Answers as the JDK does for an address that has no name. */
  Object nameOf(InetAddress address) {
    return guard.policy().costly() ? Hook.PROCEED : address.getHostAddress();
  }
}
