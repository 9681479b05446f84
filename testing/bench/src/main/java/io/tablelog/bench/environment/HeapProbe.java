package io.tablelog.bench.environment;

import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import javax.management.MBeanServerConnection;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** Measures the memory of a local JVM through its management interface. */
final class HeapProbe {
  private HeapProbe() {}

  /**
   * Runs a full collection in the process, and returns the bytes of its heap and direct buffers.
   */
  @SuppressWarnings("BanJNDI") // The address comes from the attached process, a node of the run.
  static long measureLiveBytes(long pid) {
    try {
      VirtualMachine machine = VirtualMachine.attach(Long.toString(pid));
      try (JMXConnector connector =
          JMXConnectorFactory.connect(new JMXServiceURL(machine.startLocalManagementAgent()))) {
        MBeanServerConnection connection = connector.getMBeanServerConnection();
        MemoryMXBean memory = ManagementFactory.getPlatformMXBean(connection, MemoryMXBean.class);
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed()
            + ManagementFactory.getPlatformMXBeans(connection, BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
      } finally {
        machine.detach();
      }
    } catch (IOException | AttachNotSupportedException e) {
      throw new IllegalStateException("Cannot measure the memory of pid " + pid, e);
    }
  }
}
