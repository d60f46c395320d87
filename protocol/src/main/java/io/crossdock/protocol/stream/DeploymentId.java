package io.crossdock.protocol.stream;

/**
 * One run of the outputs of a job that read one another. It starts, checkpoints, fails and stops
 * independently of the job's other deployments.
 *
 * @param number unique within the epoch
 */
public record DeploymentId(JobEpoch job, int number) {
  @Override
  public String toString() {
    return job + "#" + number;
  }
}
