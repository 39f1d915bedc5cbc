#include "benchmarks/load/key_sampler.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace slotkv::bench {

KeySampler::KeySampler(const Workload& workload, const KeySpace& keys)
    : workload_(workload), keys_(keys) {
  std::vector<double> weights;
  for (uint32_t start = 0; start < workload.key_count;) {
    const uint32_t width = std::clamp((start + 1) / 512, 1U, workload.key_count - start);
    band_starts_.push_back(start);
    weights.push_back(width * std::pow(start + (width + 1) / 2.0, -workload.zipf_exponent));
    start += width;
  }
  band_starts_.push_back(workload.key_count);
  bands_ = absl::discrete_distribution<uint32_t>(weights.begin(), weights.end());

  if (!workload.scrambled) return;
  stride_ = static_cast<uint64_t>(workload.key_count / std::numbers::phi);
  while (std::gcd(stride_, workload.key_count) != 1) ++stride_;
}

void KeySampler::SetTime(double elapsed_seconds) {
  const auto shift = static_cast<uint64_t>(elapsed_seconds * workload_.shift_keys_per_second);
  offset_ = shift % workload_.key_count * stride_ % workload_.key_count;
}

uint32_t KeySampler::DrawKeyIndex(RandomGenerator& random) {
  if (workload_.hot_share > 0 && absl::Bernoulli(random, workload_.hot_share)) {
    return keys_.GetHotKeyIndexes()[absl::Uniform(random, 0U, workload_.hot_key_count)];
  }
  if (workload_.zipf_exponent == 0) return absl::Uniform(random, 0U, workload_.key_count);
  return (DrawRank(random) * stride_ + offset_) % workload_.key_count;
}

uint64_t KeySampler::DrawRank(RandomGenerator& random) {
  const uint32_t band = bands_(random);
  const uint64_t width = band_starts_[band + 1] - band_starts_[band];
  return band_starts_[band] + (((random() >> 32) * width) >> 32);
}

}  // namespace slotkv::bench
