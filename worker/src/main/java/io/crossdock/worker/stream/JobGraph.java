package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.channel.GateId;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The edges between the stages of all outputs of a deployment. A stage has one instance in each
 * task that runs its operators, and all workers number the instances alike. Immutable.
 */
final class JobGraph {
  /** A stage of an output. */
  record Node(StreamCommand.OutputState output, StreamStage stage) {
    OutputSpec getSpec() {
      return output.spec();
    }

    List<Integer> getKeyGroupWorkers() {
      return output.keyGroupWorkers().getOrDefault(stage.id(), List.of());
    }

    KeyGroupId getKeyGroupId(int keyGroup) {
      return new KeyGroupId(getSpec().outputId(), stage.id(), keyGroup);
    }
  }

  /**
   * Leads from a stage to a keyed stage, or to a stage that reads its view.
   *
   * @param firstIndex the index that instance 0 has among the target's senders or instances
   */
  record Edge(Node target, int inputIndex, int firstIndex) {}

  private final List<Node> nodes = new ArrayList<>();
  private final int workerCount;

  private final Map<KeyGroupId, GateId> gateIds = new HashMap<>();

  // The key of a node is its first key group.
  private final Map<KeyGroupId, List<Edge>> edges = new HashMap<>();
  private final Map<KeyGroupId, Integer> instanceCounts = new HashMap<>();
  private final Map<KeyGroupId, List<Integer>> senderInputs = new HashMap<>();

  JobGraph(StreamCommand.Deploy deploy) {
    workerCount = deploy.workers().size();

    for (StreamCommand.OutputState output : deploy.outputs()) {
      output.spec().plan().stages().forEach(stage -> nodes.add(new Node(output, stage)));
    }
    for (Node node : nodes) {
      connectNode(node);
      for (int keyGroup = 0; keyGroup < node.getKeyGroupWorkers().size(); keyGroup++) {
        gateIds.put(
            node.getKeyGroupId(keyGroup),
            new GateId(
                deploy.id().job().jobId(),
                deploy.id().job().epoch(),
                deploy.id().number(),
                gateIds.size()));
      }
    }
  }

  List<Node> getNodes() {
    return nodes;
  }

  List<Edge> getEdges(Node origin) {
    return edges.getOrDefault(origin.getKeyGroupId(0), List.of());
  }

  GateId getGateId(KeyGroupId task) {
    return requireNonNull(gateIds.get(task));
  }

  /** Returns the input index of each sender of the node's gates. */
  List<Integer> getSenderInputs(Node node) {
    return requireNonNull(senderInputs.get(node.getKeyGroupId(0)));
  }

  /** Adds the edges that lead to {@code node}, once, and returns its number of instances. */
  private int connectNode(Node node) {
    Integer knownCount = instanceCounts.get(node.getKeyGroupId(0));
    if (knownCount != null) {
      return knownCount;
    }
    List<Integer> inputIndexes = new ArrayList<>();
    List<KeyedInput> inputs = node.stage().getInputs();
    for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
      for (int stageId : inputs.get(inputIndex).stageIds()) {
        Node origin = new Node(node.output(), node.getSpec().plan().getStage(stageId));
        int senderCount = addEdge(origin, new Edge(node, inputIndex, inputIndexes.size()));
        inputIndexes.addAll(Collections.nCopies(senderCount, inputIndex));
      }
    }
    senderInputs.put(node.getKeyGroupId(0), inputIndexes);
    int count = node.getKeyGroupWorkers().size();
    boolean isRewriting = node.output().isRewriting();
    if (!isRewriting && node.stage().head() instanceof StageHead.SourceEvents) {
      count = workerCount;
    } else if (node.stage().head() instanceof StageHead.ViewChanges view) {
      for (Node origin : nodes) {
        if (origin.getSpec().outputId().equals(view.outputId())
            && origin.output().isRewriting() == isRewriting
            && origin.getSpec().plan().isFinal(origin.stage())) {
          count += addEdge(origin, new Edge(node, 0, count));
        }
      }
    }
    instanceCounts.put(node.getKeyGroupId(0), count);
    return count;
  }

  /** Returns the number of instances of {@code origin}. */
  private int addEdge(Node origin, Edge edge) {
    edges.computeIfAbsent(origin.getKeyGroupId(0), _ -> new ArrayList<>()).add(edge);
    return connectNode(origin);
  }
}
