package dev.deltaforge.cli;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Makes the manual's list of commands from the annotations that also give {@code --help}. */
final class CommandsPage {
  private static final Set<String> EVERYWHERE = Set.of("--help", "--json", "--stack-trace");

  private CommandsPage() {}

  static String text() {
    CommandLine root = new CommandLine(Main.class);
    Main.COMMANDS.forEach(root::addSubcommand);
    List<CommandSpec> commands = leavesOf(root).toList();
    Map<String, Long> uses =
        commands.stream()
            .flatMap(CommandsPage::optionsOf)
            .collect(groupingBy(CommandsPage::itemOf, LinkedHashMap::new, counting()));
    Set<String> shared = new LinkedHashSet<>(uses.keySet());
    Set<String> names = new HashSet<>(); // The shared list may have only one meaning of a name.
    shared.removeIf(item -> uses.get(item) == 1 || !names.add(item.split("[ `]+")[1]));

    StringBuilder page =
        new StringBuilder(
            """
            # Commands

            [The command line](cli.md) explains TARGET, output and exit codes. \
            Every command also takes `--json`, `--stack-trace` and `--help`, which says more.
            """);
    for (CommandSpec command : commands) {
      String also =
          optionsOf(command)
              .filter(option -> shared.contains(itemOf(option)))
              .map(option -> "`" + option.longestName() + "`")
              .collect(joining(", "));
      String own =
          optionsOf(command)
              .map(CommandsPage::itemOf)
              .filter(item -> !shared.contains(item))
              .collect(joining());
      page.append("\n## `%s`\n\n%s".formatted(synopsisOf(command), purposeOf(command)))
          .append(also.isEmpty() ? "\n" : " [Takes](#shared-options) " + also + ".\n")
          .append(own.isEmpty() ? "" : "\n" + own);
    }
    return (page + "\n## Shared options\n\n" + String.join("", shared)).replace("%%", "%");
  }

  private static Stream<CommandSpec> leavesOf(CommandLine line) {
    return line.getSubcommands().isEmpty()
        ? Stream.of(line.getCommandSpec())
        : line.getSubcommands().values().stream().flatMap(CommandsPage::leavesOf);
  }

  private static Stream<OptionSpec> optionsOf(CommandSpec command) {
    return command.options().stream()
        .filter(option -> !option.hidden() && !EVERYWHERE.contains(option.longestName()));
  }

  private static String synopsisOf(CommandSpec command) {
    return command.qualifiedName().replaceFirst("deltaforge ", "")
        + command.positionalParameters().stream().map(it -> " " + labelOf(it)).collect(joining());
  }

  private static String labelOf(ArgSpec argument) {
    String label = argument.paramLabel() + (argument.isMultiValue() ? "…" : "");
    return argument.isPositional() && argument.arity().min() == 0 ? "[" + label + "]" : label;
  }

  private static String purposeOf(CommandSpec command) {
    String[] header = command.usageMessage().header();
    return String.join(" ", header.length > 0 ? header : command.usageMessage().description());
  }

  private static String itemOf(OptionSpec option) {
    String value = option.arity().max() == 0 ? "" : " " + labelOf(option);
    String description = String.join(" ", option.description());
    return "- `%s%s`: %s\n".formatted(option.longestName(), value, description);
  }
}
