package io.curie.bench.site;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The steps of a site run. Steps whose rates do not fall form a ramp, which ends at its first
 * overload, because a higher rate would only build a backlog that spoils the later steps.
 */
record RatePlan(List<Step> steps) {
  private static final Pattern STEP_PATTERN = Pattern.compile("([1-9]\\d{0,3}):([1-9]\\d{0,5})");

  /** A load of {@code percent} of the site's share. */
  record Step(int percent, int seconds) {}

  interface StepRunner {
    /** Returns whether the site has held the step's load. */
    boolean runStep(Step step) throws IOException, InterruptedException;
  }

  /** Throws {@link IllegalArgumentException} unless each term is {@code PERCENT:SECONDS}. */
  static RatePlan parse(List<String> terms) {
    return new RatePlan(terms.stream().map(RatePlan::parseStep).toList());
  }

  private static Step parseStep(String term) {
    Matcher matcher = STEP_PATTERN.matcher(term);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--plan has '" + term + "', but expects PERCENT:SECONDS, two positive integers");
    }
    return new Step(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  /** Runs the steps, and returns the highest percentage that was held, or 0. */
  int runSteps(StepRunner runner) throws IOException, InterruptedException {
    int highestPercent = 0;
    int previousPercent = 0;
    boolean hasRampEnded = false;
    for (Step step : steps) {
      hasRampEnded &= step.percent >= previousPercent;
      previousPercent = step.percent;
      if (!hasRampEnded) {
        hasRampEnded = !runner.runStep(step);
        highestPercent = Math.max(highestPercent, hasRampEnded ? 0 : step.percent);
      }
    }
    return highestPercent;
  }
}
