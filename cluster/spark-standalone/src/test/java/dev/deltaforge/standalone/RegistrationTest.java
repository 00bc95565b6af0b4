package dev.deltaforge.standalone;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.spark.spi.ClusterManager;
import java.util.concurrent.Semaphore;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.deploy.DeployMessages.RegisterApplication;
import org.apache.spark.deploy.master.Master;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real master, without workers. */
@Timeout(120)
class RegistrationTest {
  /** It believes that it leads, as a process does that has just been paused. */
  private static final class Leader implements ClusterManager.Listener {
    final Semaphore looks = new Semaphore(0);
    volatile boolean hasSuccessor = true;

    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public boolean hasNoSuccessor() {
      return !hasSuccessor;
    }

    @Override
    public boolean hasExecutors() {
      return false;
    }

    @Override
    public boolean isCutOff() {
      return false;
    }

    @Override
    public void clusterHas(int cores) {
      looks.release();
    }
  }

  @Test
  void aLeaderEndsOnlyApplicationsThatCannotBeItsSuccessors() throws InterruptedException {
    SparkConf conf =
        new SparkConf()
            .set("spark.master.rest.enabled", "false")
            .set("spark.ui.enabled", "false")
            .set("spark.driver.host", "127.0.0.1");
    RpcEnv rpc = Master.startRpcEnvAndEndpoint("127.0.0.1", 0, 0, conf)._1();
    String url = rpc.address().toSparkURL();
    SparkContext spark = new SparkContext(conf.setMaster(url).setAppName("store"));
    try {
      RpcEndpointRef master = Masters.master(spark.env().rpcEnv(), url);
      master.send(new RegisterApplication(Masters.state(master).activeApps()[0].desc(), master));
      assertThat(Masters.state(master).activeApps()).hasSize(2);
      Leader leader = new Leader();

      new StandaloneManager().watch(spark, leader);
      leader.looks.acquire(2);
      assertThat(Masters.state(master).activeApps()).hasSize(2);

      leader.hasSuccessor = false;
      leader.looks.drainPermits();
      leader.looks.acquire(3);
      assertThat(Masters.state(master).activeApps()).hasSize(1);
    } finally {
      spark.stop();
      rpc.shutdown();
    }
  }
}
