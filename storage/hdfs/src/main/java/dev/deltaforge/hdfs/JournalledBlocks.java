package dev.deltaforge.hdfs;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.Client;

/**
 * Stands before one NameNode, and lets no block be written until its id is in the journal.
 *
 * <p>A NameNode that has lost its journal answers a repeated request for a block from memory. The
 * next NameNode gives that id to another file, and HDFS tells replicas apart by nothing but id,
 * stamp and length. So it could serve our bytes as that file's, and delete the true ones as
 * surplus.
 */
record JournalledBlocks(ClientProtocol nameNode) implements InvocationHandler {
  static Object before(ClientProtocol nameNode) {
    Class<?> type = nameNode.getClass();
    return Proxy.newProxyInstance(
        type.getClassLoader(), type.getInterfaces(), new JournalledBlocks(nameNode));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    boolean repeatedRequestForABlock =
        method.getName().equals("addBlock") && Client.getRetryCount() > 0;
    try {
      Object answer = method.invoke(nameNode, arguments);
      if (repeatedRequestForABlock) {
        // The journal takes writes in order. If this one fails, Hadoop asks for the block again.
        nameNode.setTimes((String) arguments[0], System.currentTimeMillis(), -1);
      }
      return answer;
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
