package dev.deltaforge.standalone;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.spark.SecurityManager;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.DeployMessages;
import org.apache.spark.deploy.master.RecoveryState;
import org.apache.spark.internal.config.package$;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.util.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.reflect.ClassTag;

/** The masters of a standalone cluster, of which one leads and others may be dead or frozen. */
final class Masters {
  private static final Logger LOG = LoggerFactory.getLogger(Masters.class);

  /** Spark asks the masters to register an application only this often, and has no setting. */
  private static final Duration REGISTRATION_PERIOD = Duration.ofSeconds(20);

  private static final Duration POLL = Duration.ofMillis(250);

  private Masters() {}

  /**
   * Waits until a master leads and has recovered, for one registration period at most. A standby
   * ignores an application. A recovering master still knows a dead one at this server's address,
   * and would confirm ours but never give it an executor.
   *
   * @return false if that period has passed in vain
   */
  static boolean awaitLeader(SparkConf conf) {
    RpcEnv rpc =
        RpcEnv.create(
            "master-probe",
            Utils.localHostName(),
            0,
            conf,
            new SecurityManager(conf, Option.empty(), package$.MODULE$.AUTH_SECRET_FILE()),
            /* clientMode= */ true);
    CountDownLatch over = new CountDownLatch(1);
    askEach(conf.get("spark.master"), url -> probe(rpc, url, over));
    try {
      if (!over.await(REGISTRATION_PERIOD.toMillis(), TimeUnit.MILLISECONDS)) {
        LOG.warn("No Spark master leads at {}", conf.get("spark.master"));
        return false;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      over.countDown();
      rpc.shutdown();
    }
    return true;
  }

  private static void probe(RpcEnv rpc, String url, CountDownLatch over) {
    while (over.getCount() > 0) {
      try {
        if (state(master(rpc, url)).status().equals(RecoveryState.ALIVE())) {
          over.countDown();
        }
      } catch (Exception e) {
        LOG.debug("The Spark master at {} does not answer yet", url, e);
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** Each master has a thread of its own, so that a frozen one holds up no other. */
  static void askEach(String masterUrl, Consumer<String> question) {
    for (String url : Utils.parseStandaloneMasterUrls(masterUrl)) {
      Thread asking = new Thread(() -> question.accept(url), "ask-master");
      asking.setDaemon(true);
      asking.start();
    }
  }

  static RpcEndpointRef master(RpcEnv rpc, String url) {
    return rpc.setupEndpointRef(RpcAddress.fromSparkURL(url), "Master");
  }

  static DeployMessages.MasterStateResponse state(RpcEndpointRef master) {
    return master.askSync(
        DeployMessages.RequestMasterState$.MODULE$,
        ClassTag.apply(DeployMessages.MasterStateResponse.class));
  }
}
