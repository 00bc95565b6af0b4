package dev.deltaforge.store.model;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The content of a batch over several inputs, such as {@code inputs docs=2-7f-3a grants=1-9c-04}.
 * It lists the content that each input's lines would have as a batch of their own. So a receipt
 * tells the inputs of its batch, and their schema versions, for ever. Part of the store's format.
 */
public final class JointContent {
  private static final String START = "inputs ";

  private JointContent() {}

  static String of(List<Batch> shares) {
    return shares.stream()
        .map(share -> share.input() + "=" + share.content())
        .sorted()
        .collect(Collectors.joining(" ", START, ""));
  }

  public static boolean isJoint(String content) {
    return content.startsWith(START);
  }

  /** Returns the content of any batch by input. */
  public static Map<String, String> byInput(String input, String content) {
    if (!isJoint(content)) {
      return Map.of(input, content);
    }
    Map<String, String> contents = new TreeMap<>();
    for (String share : content.substring(START.length()).split(" ", -1)) {
      int equals = share.indexOf('=');
      contents.put(share.substring(0, equals), share.substring(equals + 1));
    }
    return contents;
  }
}
