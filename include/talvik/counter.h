/* Extends the narrow counters of hardware, such as a 24-bit trigger counter, to 64 bits. */
#ifndef TALVIK_COUNTER_H
#define TALVIK_COUNTER_H

#include <stdint.h>

/* A counter of `bit_count` bits, 1 to 63, read 0 at the number `origin`, where it was last reset,
 * and now reads `value`. Returns the number that it stands for: the one nearest to `reference`
 * that is not below `origin`. The result is right if `reference` is off by less than half of the
 * counter's period. The function has no state, so a corrupt `value` affects no later result. */
static inline uint64_t talvik_extend_counter(uint64_t value, unsigned bit_count, uint64_t origin,
                                             uint64_t reference) {
  const uint64_t period = UINT64_C(1) << bit_count;
  const uint64_t count = reference > origin ? reference - origin : 0;
  const uint64_t lowest_count = count > period / 2 ? count - period / 2 : 0;
  return origin + lowest_count + ((value - lowest_count) & (period - 1));
}

#endif
