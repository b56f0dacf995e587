// Numbers with units. The parse functions throw InputError on malformed `text`.
#pragma once

#include <string>

#include "base/types.h"

namespace talvik {

Duration parse_duration(std::string_view text);  ///< "250ms". Only 0 needs no unit.
uint64_t parse_size(std::string_view text);      ///< "128kB" or "4MiB", in bytes.
double parse_rate(std::string_view text);        ///< "5kHz", in Hz.
double parse_bit_rate(std::string_view text);    ///< "1Gbit", in bits per second.
double parse_number(std::string_view text);      ///< "0.01" or "1%".
uint64_t parse_integer(std::string_view text);   ///< Not negative.

/// These round to six digits, in the largest unit that fits.
std::string format_duration(Duration duration);
std::string format_size(uint64_t size);
std::string format_rate(double rate);

}  // namespace talvik
