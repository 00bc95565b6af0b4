package dev.deltaforge.lifecycle.codehash;

import static java.lang.String.CASE_INSENSITIVE_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** A signature shares its walker with the plan's hash, but none of that hash's blind spots. */
class ObjectWalkTest {
  private static final class Link {
    @SuppressWarnings("UnusedVariable") // The walker reads it.
    private final transient Object next;

    Link(Object next) {
      this.next = next;
    }
  }

  @Test
  void valuesThatThePlanCannotTellApartHaveDifferentHashes() {
    Link shared = new Link("a");
    List<Object> values =
        List.of(
            new ArrayList<>(),
            new ArrayDeque<>(),
            new TreeSet<>(),
            new TreeSet<>(CASE_INSENSITIVE_ORDER),
            new TreeMap<>(),
            new TreeMap<>(CASE_INSENSITIVE_ORDER),
            Collections.unmodifiableSet(new LinkedHashSet<>(List.of("Aa", "BB"))),
            Collections.unmodifiableSet(new LinkedHashSet<>(List.of("BB", "Aa"))),
            oneBucket("Aa", "BB"),
            oneBucket("BB", "Aa"),
            List.of(oneBucket("Aa").entrySet().iterator().next()),
            List.of(oneBucket("Aa", "BB").entrySet().iterator().next()),
            List.of(shared, shared),
            List.of(shared, new Link("a")),
            chainTo("a"),
            chainTo("b"));

    assertThat(values.stream().map(ObjectWalkTest::hashOf)).doesNotHaveDuplicates();
  }

  /** Keys of one hash code lie in the order in which they were given. */
  @Test
  void theOrderOfAnImmutableMapDoesNotCount() {
    Map<String, Link> one = Map.of("Aa", new Link(1), "BB", new Link(2));
    Map<String, Link> other = Map.of("BB", new Link(2), "Aa", new Link(1));

    assertThat(List.copyOf(one.keySet())).isNotEqualTo(List.copyOf(other.keySet()));
    assertThat(hashOf(one)).isEqualTo(hashOf(other));
  }

  /** A service may have given the text, and then nothing but the object shows its change. */
  @Test
  void aRunSeesTheTextThatAnObjectOfTheJdksWasMadeFrom() {
    List<Function<String, Object>> makers =
        List.of(
            text -> Pattern.compile(text).asPredicate(),
            text -> Pattern.compile(text).asMatchPredicate(),
            text -> Collectors.joining(text),
            text -> Collectors.filtering(Predicate.isEqual(text), Collectors.toList()),
            text -> parse("<hosts><host>%s</host></hosts>".formatted(text)),
            text -> parse("<hosts><host name='%s'/></hosts>".formatted(text)).getFirstChild(),
            text ->
                parse("<hosts><host>%s</host></hosts>".formatted(text))
                    .getElementsByTagName("host"));

    assertThat(makers)
        .allSatisfy(
            maker ->
                assertThat(hashInRuns(maker.apply("a")))
                    .isEqualTo(hashInRuns(maker.apply("a")))
                    .isNotEqualTo(hashInRuns(maker.apply("b"))));
  }

  @Test
  void aSortedMapOfGuavasKeepsItsHashWhenItIsRead() {
    ImmutableSortedMap<String, String> map = ImmutableSortedMap.of("a", "b");
    long unread = hashInRuns(map);

    assertThat(new ArrayList<>(map.entrySet())).containsExactly(Map.entry("a", "b"));

    assertThat(hashInRuns(map))
        .isEqualTo(unread)
        .isNotEqualTo(hashInRuns(ImmutableSortedMap.of("c", "b")));
  }

  private static Document parse(String xml) {
    try {
      return DocumentBuilderFactory.newDefaultInstance()
          .newDocumentBuilder()
          .parse(new InputSource(new StringReader(xml)));
    } catch (IOException | ParserConfigurationException | SAXException e) {
      throw new AssertionError(e);
    }
  }

  private static long hashInRuns(Object value) {
    ObjectWalk walk =
        ObjectWalk.inAnyProcess(
            ClassLoader.getSystemClassLoader(), Objects::hashCode, type -> false);
    walk.add(value);
    return walk.hash();
  }

  private static Map<String, Integer> oneBucket(String... keys) {
    Map<String, Integer> map = new HashMap<>();
    List.of(keys).forEach(key -> map.put(key, 1));
    return map;
  }

  private static Link chainTo(String end) {
    Link link = new Link(end);
    for (int i = 0; i < 20_000; i++) {
      link = new Link(link);
    }
    return link;
  }

  private static long hashOf(Object value) {
    ReachableCode reach =
        new ReachableCode(new Jars(List.of(), "Mine"), new StaticWrites(), Set.of());
    ObjectWalk walk = new ObjectWalk(ClassLoader.getSystemClassLoader(), reach);
    walk.add(value);
    return walk.hash();
  }
}
