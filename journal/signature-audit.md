# Audit of the signature verifier

The SIMD backends accepted forged signatures because one unstated precondition, that every operand is on the curve, could be broken by input. A model that did not write `crates/ed25519` therefore listed the preconditions of every formula at `7d925b5`, the commit with the fix, and checked each against untrusted keys, signatures, messages and batch compositions. The method was reading, with the bounds derived again from the code; only the rounding mode was tested by an experiment. This is not a machine-checked proof, and the vector intrinsics, the SHA-512 rounds and the constants were left to the differential tests.

`L` is the group order and `p` is 2^255 - 19. A *term* is a product, a square or a decoded element.

## Points

| formula | precondition | why input cannot break it |
|---|---|---|
| decompression | `d y^2 + 1` is not 0 | `-1/d` is not a square. Any 255-bit `y` is below `2p`, which `to_words` needs. `x = 0` with a sign bit stays 0, as ZIP-215 requires. |
| addition, doubling | operands are on the curve; then the formulas are complete and `z` is never 0 | Every point comes from decompression, the base table or the identity. Decompression replaces an invalid lane by the identity. Padding lanes repeat a decoded encoding, and idle lanes add row 0. **Broken before `7d925b5`.** |
| addition | `t = xy/z` | Only the last doubling of a series computes `t`, and no addition reads it earlier. |
| small-order test of a key | an affine point on the curve | `x y (x^2 + y^2) = 0` holds for exactly the eight such points, in any encoding. |
| small-order test of a sum | a point on the curve | `4P` has `x = 0` exactly if `8P` is the identity. `z = 0` is refused as well. |
| scalars modulo `L` on points with torsion | the result is used only up to small order | Every test clears the cofactor. So weight 0, which `reduce_scalar` turns into `L`, adds only a point of small order. |
| `normalize_points` | no `z` is 0 | It sees only multiples of the base point, and never during verification of input. |

## Field elements

The bounds depend on the sequence of operations, which is the same for all inputs.

| backend | precondition | bound found |
|---|---|---|
| all | an operand has at most four terms | The most is four, in `f` of the doubling. |
| IFMA | multiplied limbs are below 2^52 | Each operand passes `reduce` or `from_words`: below 2^51 + 2^18. |
| IFMA | no 64-bit overflow or borrow | A product's limb is below 249 * 2^51 < 2^59. The bias of `subtract` is about 2^61, and its right operand is at most two products, never an unreduced difference. |
| doubles | a column is within the range of its bias, 2^53 units of the next limb | With four terms on both sides, the six columns reach 2^51.1, 2^51.3, 2^50.3, 2^50.4, 2^48.8 and, after the wrap, 2^51.8 units. |
| doubles | scaling by `19 / 2^255` is exact | A limb has at most 45 bits, and 19 adds 5. |
| doubles | no overflow, NaN or subnormal | Nonzero magnitudes lie between 2^-251 and 2^310, so flush-to-zero has no effect. |
| doubles | **the rounding mode is round-to-nearest** | Otherwise a carry leaves a whole limb instead of half, and the columns grow fourfold. Input cannot change the mode, and every entry of a kernel now sets it; see the findings. |
| all | `to_words` gets nonnegative digits that total below `2p` | IFMA reduces first. The doubles carry, which leaves about `p/2` at most, and add `p`. |

## Scalars and indexes

| function | precondition | bound found |
|---|---|---|
| `reduce_scalar` | input below 2^316 | `reduce_words` gives less than 2^315 + 2^256. A key's sum over 2,048 items, times offsets, is below 2^276. |
| `DigitCodec` | scalar plus bias fits the windows | The bias is at most 4/7 of the range, and a scalar, below 2^253 + 2^125, about 1/4. Weights times offsets are below 2^`weight_bits`. |
| `get_digit` | a window lies within two bytes | At most 9 bits at a shift of at most 7. The last window starts at bit 252 or lower. |
| `add_base_multiples` | scalar below 2^253 | A group's sum is reduced. The single test also gets an `s` of `L` or more: the result is a wrong point on the curve, the table index stays at most 128, and the item's verdict is already false. |
| `sum_responses` | total below 2^512 | Below 2^11 * 2^137 * 2^256. |
| 16-bit point indexes and links | at most 4,096 points; none twice in one list | Batches have at most 2,048 items, and equal keys share one term. |

## Weights and the search

| step | precondition | why input cannot break it |
|---|---|---|
| weights | unknown until every equation is fixed | They are a BLAKE3 output over every challenge digest, which binds `R`, the key and the message, and every `s`. Both lists have fixed-size entries and equal lengths. |
| group test | an invalid equation is cancelled by at most one value of its weight | Weights have 126 bits, below `L`. They are not secret, so an attacker can search offline: each try succeeds with probability 2^-126 for one test. |
| locating one invalid signature | as above, with coefficients `(offset - m) * weight` | Over all 2^15 aligned ranges and 2^11 offsets, a try succeeds with probability below 2^-100. An offset beyond its own group is discarded. |
| division | it ends, and no part is empty | A group above 40 items has at least three parts, and never more parts than vectors. Smaller groups are verified singly. |
| adaptive group size, and the later sorting by key (not audited) | affects only the cost | Any size gives a partition of the batch. The single test only clears verdicts. |

## Findings

1. No untrusted bytes can break a precondition at `7d925b5`.
2. The rounding mode was assumed and not checked. In a batch of 2,016 valid and 32 invalid signatures, with `MXCSR` set on the verifying thread:

   | mode | valid ones rejected by `avx2` and by `avx512` | invalid ones accepted |
   |---|---|---|
   | nearest, also with flush-to-zero and denormals-are-zero | 0 | 0 |
   | up | 0 | 0 |
   | down; toward zero | 1,510 | 0 |

   `avx512-ifma` and `portable` were right in every mode. The released `kiroa` binary has no instruction that loads `MXCSR` and imports no `fesetround`, and Rust requires the default mode. A program that embeds a node beside C code could still pass another mode to its threads, and that validator would diverge. Since the audit, each entry of a SIMD kernel sets the default `MXCSR` and restores the thread's, and a test signs and verifies in every mode.
3. Two comments were imprecise, without effect: the carry into limb 0 of the doubles is bounded by about 2^11 units, not 2^10; and the right operand of the IFMA `subtract` must not be an unreduced difference. Both are corrected.
