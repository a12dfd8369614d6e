package org.deskfarm.query;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;

/**
 * Finds the nodes that run again in each round of a WITH RECURSIVE, since they depend on the last.
 */
public final class RecursiveSteps {
  /** By node, the id of the recursion. */
  private final Map<Integer, Integer> repeated = new TreeMap<>();

  /**
   * @throws IllegalArgumentException with a message for the user, if one recursion is inside
   *     another
   */
  public RecursiveSteps(QueryPlan plan) {
    for (int place = 0; place < plan.getNodesCount(); place++) {
      PlanNode node = plan.getNodes(place);
      Set<Integer> ids = new TreeSet<>();
      node.getInputsList().stream().map(repeated::get).filter(Objects::nonNull).forEach(ids::add);
      if (node.hasWorkingTable()) {
        ids.add(node.getWorkingTable());
      } else if (node.hasRecursion()) {
        ids.remove(node.getRecursion().getId());
      }
      if (ids.size() > (node.hasRecursion() ? 0 : 1)) {
        throw new IllegalArgumentException(
            "A query can't use one WITH RECURSIVE inside the rounds of another.");
      }
      for (int id : ids) {
        repeated.put(place, id);
      }
    }
  }

  boolean repeats(int node) {
    return repeated.containsKey(node);
  }

  /** The places of one recursion's, each after its inputs. */
  List<Integer> of(int recursion) {
    return repeated.entrySet().stream()
        .filter(each -> each.getValue() == recursion)
        .map(Map.Entry::getKey)
        .toList();
  }
}
