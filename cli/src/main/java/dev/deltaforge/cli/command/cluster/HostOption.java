package dev.deltaforge.cli.command.cluster;

import java.net.InetAddress;
import java.net.UnknownHostException;
import picocli.CommandLine.Option;

/** The name by which the cluster knows this machine. */
final class HostOption {
  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "The name by which other machines reach this one. Default: its host name.")
  String name;

  String name() throws UnknownHostException {
    return name != null ? name : InetAddress.getLocalHost().getHostName();
  }
}
