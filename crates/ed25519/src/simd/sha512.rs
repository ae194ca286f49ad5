//! SHA-512 (FIPS 180-4) of one message in each lane.

use super::vector::{MAX_LANE_COUNT, Vector, extract_words};

const BLOCK_BYTES: usize = 128;

#[rustfmt::skip]
const INITIAL_STATE: [u64; 8] = [
    0x6a09_e667_f3bc_c908, 0xbb67_ae85_84ca_a73b, 0x3c6e_f372_fe94_f82b, 0xa54f_f53a_5f1d_36f1,
    0x510e_527f_ade6_82d1, 0x9b05_688c_2b3e_6c1f, 0x1f83_d9ab_fb41_bd6b, 0x5be0_cd19_137e_2179,
];

#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a_2f98_d728_ae22, 0x7137_4491_23ef_65cd, 0xb5c0_fbcf_ec4d_3b2f, 0xe9b5_dba5_8189_dbbc,
    0x3956_c25b_f348_b538, 0x59f1_11f1_b605_d019, 0x923f_82a4_af19_4f9b, 0xab1c_5ed5_da6d_8118,
    0xd807_aa98_a303_0242, 0x1283_5b01_4570_6fbe, 0x2431_85be_4ee4_b28c, 0x550c_7dc3_d5ff_b4e2,
    0x72be_5d74_f27b_896f, 0x80de_b1fe_3b16_96b1, 0x9bdc_06a7_25c7_1235, 0xc19b_f174_cf69_2694,
    0xe49b_69c1_9ef1_4ad2, 0xefbe_4786_384f_25e3, 0x0fc1_9dc6_8b8c_d5b5, 0x240c_a1cc_77ac_9c65,
    0x2de9_2c6f_592b_0275, 0x4a74_84aa_6ea6_e483, 0x5cb0_a9dc_bd41_fbd4, 0x76f9_88da_8311_53b5,
    0x983e_5152_ee66_dfab, 0xa831_c66d_2db4_3210, 0xb003_27c8_98fb_213f, 0xbf59_7fc7_beef_0ee4,
    0xc6e0_0bf3_3da8_8fc2, 0xd5a7_9147_930a_a725, 0x06ca_6351_e003_826f, 0x1429_2967_0a0e_6e70,
    0x27b7_0a85_46d2_2ffc, 0x2e1b_2138_5c26_c926, 0x4d2c_6dfc_5ac4_2aed, 0x5338_0d13_9d95_b3df,
    0x650a_7354_8baf_63de, 0x766a_0abb_3c77_b2a8, 0x81c2_c92e_47ed_aee6, 0x9272_2c85_1482_353b,
    0xa2bf_e8a1_4cf1_0364, 0xa81a_664b_bc42_3001, 0xc24b_8b70_d0f8_9791, 0xc76c_51a3_0654_be30,
    0xd192_e819_d6ef_5218, 0xd699_0624_5565_a910, 0xf40e_3585_5771_202a, 0x106a_a070_32bb_d1b8,
    0x19a4_c116_b8d2_d0c8, 0x1e37_6c08_5141_ab53, 0x2748_774c_df8e_eb99, 0x34b0_bcb5_e19b_48a8,
    0x391c_0cb3_c5c9_5a63, 0x4ed8_aa4a_e341_8acb, 0x5b9c_ca4f_7763_e373, 0x682e_6ff3_d6b2_b8a3,
    0x748f_82ee_5def_b2fc, 0x78a5_636f_4317_2f60, 0x84c8_7814_a1f0_ab72, 0x8cc7_0208_1a64_39ec,
    0x90be_fffa_2363_1e28, 0xa450_6ceb_de82_bde9, 0xbef9_a3f7_b2c6_7915, 0xc671_78f2_e372_532b,
    0xca27_3ece_ea26_619c, 0xd186_b8c7_21c0_c207, 0xeada_7dd6_cde0_eb1e, 0xf57d_4f7f_ee6e_d178,
    0x06f0_67aa_7217_6fba, 0x0a63_7dc5_a2c8_98a6, 0x113f_9804_bef9_0dae, 0x1b71_0b35_131c_471b,
    0x28db_77f5_2304_7d84, 0x32ca_ab7b_40c7_2493, 0x3c9e_be0a_15c9_bebc, 0x431d_67c4_9c10_0d4c,
    0x4cc5_d4be_cb3e_42b6, 0x597f_299c_fc65_7e2a, 0x5fcb_6fab_3ad6_faec, 0x6c44_198c_4a47_5817,
];

#[inline(always)]
fn xor_rotations<V: Vector>(word: V, first: usize, second: usize, third: V) -> V {
    word.rotate_right(first)
        .xor(word.rotate_right(second))
        .xor(third)
}

/// Runs round `index` of 16. The working variables rotate through `state` instead of moving.
#[inline(always)]
fn run_round<V: Vector>(state: &mut [V; 8], index: usize, input: V) {
    let [a, b, c, d, e, f, g, h] = std::array::from_fn(|variable| (variable + 16 - index) % 8);
    let choice = state[f].xor(state[g]).and(state[e]).xor(state[g]);
    let sigma_e = xor_rotations(state[e], 14, 18, state[e].rotate_right(41));
    let sum = state[h].add(input).add(choice).add(sigma_e);
    let majority = state[a]
        .xor(state[b])
        .and(state[b].xor(state[c]))
        .xor(state[b]);
    let sigma_a = xor_rotations(state[a], 28, 34, state[a].rotate_right(39));
    state[d] = state[d].add(sum);
    state[h] = sum.add(majority.add(sigma_a));
}

/// Replaces schedule word `index` by the one 16 rounds later.
#[inline(always)]
fn advance_schedule<V: Vector>(schedule: &mut [V; 16], index: usize) {
    let (early, late) = (schedule[(index + 1) % 16], schedule[(index + 14) % 16]);
    let sigmas = xor_rotations(early, 1, 8, early.shift_right(7)).add(xor_rotations(
        late,
        19,
        61,
        late.shift_right(6),
    ));
    schedule[index] = schedule[index].add(schedule[(index + 9) % 16]).add(sigmas);
}

/// Compresses one block in the lanes of `active_mask`.
#[inline(always)]
fn compress_block<V: Vector>(state: &mut [V; 8], mut schedule: [V; 16], active_mask: u8) {
    let mut variables = *state;
    for constants in ROUND_CONSTANTS.as_chunks::<16>().0 {
        // Literal indexes keep the variables and the schedule in registers.
        macro_rules! run_rounds {
            ($($index:literal)*) => {$(
                run_round(&mut variables, $index, schedule[$index].add(V::splat(constants[$index])));
                advance_schedule(&mut schedule, $index);
            )*};
        }
        run_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for index in 0..8 {
        state[index] = state[index].blend(active_mask, state[index].add(variables[index]));
    }
}

/// Replaces `buffer` by the padded concatenation of `parts`.
fn pad_message(parts: &[&[u8]; 4], buffer: &mut Vec<u8>) {
    buffer.clear();
    for part in parts {
        buffer.extend_from_slice(part);
    }
    let bit_count = buffer.len() as u128 * 8;
    buffer.push(0x80);
    buffer.resize((buffer.len() + 16).next_multiple_of(BLOCK_BYTES) - 16, 0);
    buffer.extend_from_slice(&bit_count.to_be_bytes());
}

/// Returns the final state of each padded message.
#[inline(always)]
fn hash_padded_messages<V: Vector>(buffers: &[Vec<u8>]) -> [V; 8] {
    let mut state = [V::splat(0); 8];
    for index in 0..8 {
        state[index] = V::splat(INITIAL_STATE[index]);
    }
    for block_index in 0.. {
        let (mut schedule, mut active_mask) = ([V::splat(0); 16], 0);
        for (lane, buffer) in buffers.iter().enumerate() {
            if let Some(block) = buffer.as_chunks::<BLOCK_BYTES>().0.get(block_index) {
                active_mask |= 1 << lane;
                let words = block.as_chunks().0;
                for first in (0..16).step_by(V::LANE_COUNT) {
                    schedule[first + lane] =
                        V::from_lanes(|index| u64::from_be_bytes(words[first + index]));
                }
            }
        }
        if active_mask == 0 {
            break;
        }
        for rows in schedule.chunks_mut(V::LANE_COUNT) {
            V::transpose(rows);
        }
        compress_block(&mut state, schedule, active_mask);
    }
    state
}

/// Returns the digest of each concatenation.
#[inline(always)]
pub(super) fn hash_messages<V: Vector>(inputs: &[[&[u8]; 4]]) -> Vec<[u8; 64]> {
    let mut digests = vec![[0; 64]; inputs.len()];
    let mut buffers: [Vec<u8>; MAX_LANE_COUNT] = Default::default();
    for (inputs, digests) in inputs
        .chunks(V::LANE_COUNT)
        .zip(digests.chunks_mut(V::LANE_COUNT))
    {
        for (parts, buffer) in inputs.iter().zip(&mut buffers) {
            pad_message(parts, buffer);
        }
        let state = hash_padded_messages::<V>(&buffers[..inputs.len()]);
        for (lane, digest) in digests.iter_mut().enumerate() {
            digest.copy_from_slice(
                extract_words(&state, lane)
                    .map(u64::to_be_bytes)
                    .as_flattened(),
            );
        }
    }
    digests
}
