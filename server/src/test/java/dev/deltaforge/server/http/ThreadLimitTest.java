package dev.deltaforge.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadLimitTest {
  @TempDir Path root;

  @Test
  void theLeastLimitOfTheUserAndOfAllEnclosingGroupsCounts() throws IOException {
    assertThat(ThreadLimit.under(root)).isEqualTo(Integer.MAX_VALUE);

    write("proc/self/limits", "Max processes             9000        unlimited    processes");
    assertThat(ThreadLimit.under(root)).isEqualTo(9000);

    write("proc/self/cgroup", "3:cpu:/other\n0::/system.slice/index.service");
    write("sys/fs/cgroup/other/pids.max", "1");
    write("sys/fs/cgroup/system.slice/index.service/pids.max", "max");
    write("sys/fs/cgroup/system.slice/pids.max", "4915");
    assertThat(ThreadLimit.under(root)).isEqualTo(4915);

    write("proc/self/cgroup", "5:pids:/docker/1f");
    write("sys/fs/cgroup/pids/pids.max", "1024");
    assertThat(ThreadLimit.under(root)).isEqualTo(1024);
  }

  @Test
  void aSmallHeapAllowsFewerRequests() {
    assertThat(ThreadLimit.forRequests(Integer.MAX_VALUE, 2, 128 << 20)).isEqualTo(2048);
    assertThat(ThreadLimit.forRequests(300, 2, 128 << 20)).isEqualTo(160);
  }

  private void write(String path, String text) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    Files.writeString(root.resolve(path), text + "\n");
  }
}
