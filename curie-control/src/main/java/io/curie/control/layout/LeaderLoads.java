package io.curie.control.layout;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The request rate that each node would have had in each recent window, had it led the partitions
 * that prefer it now. A judgment must hold in every window, so neither a burst nor noise moves a
 * leader, and the result of one exchange is never a reason to undo it.
 */
final class LeaderLoads {
  /** Relative to the mean node. */
  private static final double MAX_RELATIVE_RATE = 1.25;

  /** Relative to the mean node. */
  private static final double MIN_RELATIVE_GAIN = 0.05;

  /** In requests per second. Below it, an imbalance costs less than a change of leader. */
  private static final double MIN_OVERLOAD_RATE = 100;

  private final List<double[]> windows;
  private final Map<Integer, double[]> ratesByNode = new HashMap<>();
  private final double[] meanRates;

  /**
   * Sums the rates of {@code windows}, each indexed by partition. The mean is taken over {@code
   * nodeCount} nodes.
   */
  LeaderLoads(LayoutEditor editor, List<double[]> windows, int nodeCount) {
    this.windows = windows;
    meanRates = new double[windows.size()];
    editor.getNodes().forEach(node -> ratesByNode.put(node.id(), new double[windows.size()]));
    for (int partition = 0; partition < editor.getPartitionCount(); partition++) {
      double[] nodeRates = getRates(editor.getReplicas(partition).getFirst());
      for (int window = 0; window < windows.size(); window++) {
        nodeRates[window] += windows.get(window)[partition];
        meanRates[window] += windows.get(window)[partition] / nodeCount;
      }
    }
  }

  boolean isOverloaded(int nodeId) {
    double[] rates = getRates(nodeId);
    for (int window = 0; window < windows.size(); window++) {
      if (rates[window] <= Math.max(MIN_OVERLOAD_RATE, MAX_RELATIVE_RATE * meanRates[window])) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns by how much the busier of two nodes is relieved, in the worst window, if {@code
   * sourceId} gives {@code hotPartition} to {@code targetId} and takes its {@code coldPartition}.
   * Returns 0 if the gain is not worth the exchange.
   */
  double getGain(int sourceId, int hotPartition, int targetId, int coldPartition) {
    double[] sourceRates = getRates(sourceId);
    double[] targetRates = getRates(targetId);
    double worstGain = Double.MAX_VALUE;
    for (int window = 0; window < windows.size(); window++) {
      double shiftedRate = windows.get(window)[hotPartition] - windows.get(window)[coldPartition];
      double gain = Math.min(shiftedRate, sourceRates[window] - targetRates[window] - shiftedRate);
      if (gain < MIN_RELATIVE_GAIN * meanRates[window]) {
        return 0;
      }
      worstGain = Math.min(worstGain, gain);
    }
    return worstGain;
  }

  private double[] getRates(int nodeId) {
    return requireNonNull(ratesByNode.get(nodeId));
  }
}
