package dev.deltaforge.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RemoteException;

/**
 * Lets only one call at a time try to connect to a NameNode. The others share its failure, and so
 * fail over with it. In Hadoop they would take turns, and each wait out the timeout. Thread-safe.
 */
final class NameNodeGate {
  /** Hadoop closes a connection that has been idle for twice this time. */
  private static final Duration CONNECTED_FOR = Duration.ofSeconds(5);

  /** As Hadoop's connections, they are the process's. */
  private static final Map<String, NameNodeGate> BY_NAME = new ConcurrentHashMap<>();

  private volatile long connectedUntilNanos = System.nanoTime();
  private boolean isConnecting;
  private long failures;
  private Throwable lastFailure;

  /** Stands before the NameNode of that name. */
  static ClientProtocol before(ClientProtocol nameNode, String name) {
    NameNodeGate gate = BY_NAME.computeIfAbsent(name, first -> new NameNodeGate());
    InvocationHandler handler =
        (proxy, method, arguments) ->
            method.getDeclaringClass() == ClientProtocol.class
                ? gate.call(nameNode, method, arguments)
                : method.invoke(nameNode, arguments);
    Class<?> type = nameNode.getClass();
    return (ClientProtocol)
        Proxy.newProxyInstance(type.getClassLoader(), type.getInterfaces(), handler);
  }

  private Object call(ClientProtocol nameNode, Method method, Object[] arguments) throws Throwable {
    boolean connects = !isConnected() && awaitTurn();
    Throwable unanswered = null;
    try {
      Object answer = method.invoke(nameNode, arguments);
      noteAnswer();
      return answer;
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof RemoteException) {
        noteAnswer();
      } else if (e.getCause() instanceof IOException && !Thread.currentThread().isInterrupted()) {
        unanswered = e.getCause();
        connectedUntilNanos = System.nanoTime();
      }
      throw e.getCause();
    } finally {
      if (connects) {
        endTurn(unanswered);
      }
    }
  }

  private boolean isConnected() {
    return System.nanoTime() - connectedUntilNanos < 0;
  }

  private void noteAnswer() {
    connectedUntilNanos = System.nanoTime() + CONNECTED_FOR.toNanos();
  }

  /** Returns whether this call is the one that connects. */
  private synchronized boolean awaitTurn() throws IOException {
    long failuresBefore = failures;
    try {
      while (isConnecting && failures == failuresBefore) {
        wait();
      }
    } catch (InterruptedException e) {
      throw unsent(Hdfs.interrupted());
    }
    if (failures != failuresBefore) {
      var refusal = new ConnectException(lastFailure.getMessage());
      refusal.initCause(lastFailure);
      throw unsent(refusal);
    }
    isConnecting = !isConnected();
    return isConnecting;
  }

  private synchronized void endTurn(Throwable unanswered) {
    isConnecting = false;
    if (unanswered != null) {
      failures++;
      lastFailure = unanswered;
    }
    notifyAll();
  }

  /**
   * Frees the id that Hadoop has set aside for this thread's call, or the next would be refused.
   */
  private static IOException unsent(IOException reason) {
    Client.setCallIdAndRetryCountUnprotected(null, 0, null);
    return reason;
  }
}
