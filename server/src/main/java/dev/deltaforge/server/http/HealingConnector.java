package dev.deltaforge.server.http;

import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.thread.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deals a new connection only to a selector that has just been seen at work. Jetty's selectors do
 * not survive an {@link OutOfMemoryError}, and it would go on dealing connections to a dead one.
 *
 * <p>One that does not answer may only be slow. So it keeps the connections that it has, and gets
 * new ones again once it answers.
 */
final class HealingConnector extends ServerConnector {
  private static final Logger LOG = LoggerFactory.getLogger(HealingConnector.class);
  private static final Duration TRUSTED_FOR = Duration.ofMillis(200);
  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(1);

  HealingConnector(Server server, ConnectionFactory... factories) {
    this(server, -1, factories);
  }

  /** Has this many selectors, or with -1 as many as Jetty sees fit. */
  HealingConnector(Server server, int selectors, ConnectionFactory... factories) {
    super(server, -1, selectors, factories);
  }

  @Override
  protected SelectorManager newSelectorManager(Executor executor, Scheduler timer, int selectors) {
    return new Manager(executor, timer, selectors);
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) {
    var peer = new SelectorEndPoint(channel, selector, key, getScheduler());
    peer.setIdleTimeout(getIdleTimeout());
    return peer;
  }

  private final class Manager extends ServerConnectorManager {
    /** Each of Jetty's selectors, followed by its stand-ins. */
    private final Map<ManagedSelector, List<Watched>> lines = new HashMap<>();

    private int standIns;

    Manager(Executor executor, Scheduler timer, int selectors) {
      super(executor, timer, selectors);
    }

    @Override
    protected synchronized ManagedSelector chooseSelector() {
      ManagedSelector chosen = super.chooseSelector();
      List<Watched> line =
          lines.computeIfAbsent(chosen, first -> new ArrayList<>(List.of(new Watched(first))));
      try {
        for (Watched candidate : line) {
          if (candidate.answers()) {
            return candidate.selector;
          }
        }
        LOG.warn(
            "A thread that serves connections does not answer, so another takes the new ones.");
        ManagedSelector standIn = newSelector(getSelectorCount() + standIns++);
        standIn.start();
        addManaged(standIn);
        line.add(new Watched(standIn));
        return standIn;
      } catch (InterruptedException closing) {
        Thread.currentThread().interrupt();
      } catch (Exception e) {
        LOG.warn("Cannot start another thread for connections.", e);
      }
      return chosen;
    }

    private final class Watched {
      private final ManagedSelector selector;
      private CountDownLatch unanswered;
      private long answeredNanos = System.nanoTime() - TRUSTED_FOR.toNanos();

      Watched(ManagedSelector selector) {
        this.selector = selector;
      }

      boolean answers() throws InterruptedException {
        if (unanswered != null) {
          if (unanswered.getCount() > 0) {
            return false;
          }
          unanswered = null;
          manage(selector);
        } else if (System.nanoTime() - answeredNanos < TRUSTED_FOR.toNanos()) {
          return true;
        }
        CountDownLatch answer = new CountDownLatch(1);
        selector.submit(unused -> answer.countDown());
        if (answer.await(TIME_TO_ANSWER.toNanos(), TimeUnit.NANOSECONDS)) {
          answeredNanos = System.nanoTime();
          return true;
        }
        unanswered = answer;
        // To stop a dead selector would wait for ever.
        unmanage(selector);
        return false;
      }
    }
  }
}
