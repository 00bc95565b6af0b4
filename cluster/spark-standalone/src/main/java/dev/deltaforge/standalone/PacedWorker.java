package dev.deltaforge.standalone;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.spark.SecurityManager;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.DeployMessages;
import org.apache.spark.deploy.worker.Worker;
import org.apache.spark.deploy.worker.WorkerArguments;
import org.apache.spark.internal.config.package$;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.util.SparkUncaughtExceptionHandler;
import org.apache.spark.util.Utils;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.PartialFunction;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/**
 * The bundled Spark's worker, as the launcher starts it.
 *
 * <p>A master replaces a failed executor at once, even hundreds of times a second, so this worker
 * paces its launches. While its disk lets none succeed it sends no heartbeat. The master then gives
 * the worker up, and takes it back at its next heartbeat.
 */
public final class PacedWorker {
  private PacedWorker() {}

  /** Takes the arguments of Spark's worker, of which {@code --work-dir} is required. */
  public static void main(String[] words) {
    Thread.setDefaultUncaughtExceptionHandler(new SparkUncaughtExceptionHandler(false));
    Utils.resetStructuredLogging();
    Utils.initDaemon(LoggerFactory.getLogger(Worker.class));
    SparkConf conf = new SparkConf();
    WorkerArguments given = new WorkerArguments(words, conf);
    var security = new SecurityManager(conf, Option.empty(), package$.MODULE$.AUTH_SECRET_FILE());
    RpcEnv rpc =
        RpcEnv.create(Worker.SYSTEM_NAME(), given.host(), given.port(), conf, security, false);
    rpc.setupEndpoint(Worker.ENDPOINT_NAME(), new Endpoint(rpc, given, conf, security));
    rpc.awaitTermination();
  }

  private static final class Endpoint extends Worker {
    private final Launches launches;

    Endpoint(RpcEnv rpc, WorkerArguments given, SparkConf conf, SecurityManager security) {
      super(
          rpc,
          given.webUiPort(),
          given.cores(),
          given.memory(),
          Stream.of(given.masters()).map(RpcAddress::fromSparkURL).toArray(RpcAddress[]::new),
          Worker.ENDPOINT_NAME(),
          given.workDir(),
          conf,
          security,
          conf.getOption("spark.worker.resourcesFile"),
          null);
      launches = new Launches(Path.of(given.workDir()), given.cores(), System::nanoTime);
    }

    @Override
    public String logName() {
      return Worker.class.getName();
    }

    @Override
    public synchronized PartialFunction<Object, BoxedUnit> receive() {
      PartialFunction<Object, BoxedUnit> usual = super.receive();
      return new AbstractPartialFunction<>() {
        @Override
        public boolean isDefinedAt(Object message) {
          return usual.isDefinedAt(message);
        }

        @Override
        public BoxedUnit apply(Object message) {
          if (message instanceof DeployMessages.LaunchExecutor) {
            awaitTurn();
          }
          boolean isWithheld =
              message instanceof DeployMessages.SendHeartbeat$ && !launches.arePossible();
          return isWithheld ? BoxedUnit.UNIT : usual.apply(message);
        }
      };
    }

    private void awaitTurn() {
      try {
        Thread.sleep(launches.admit().toMillis());
      } catch (InterruptedException stopping) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
