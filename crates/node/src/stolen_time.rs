//! Measures how long the hypervisor keeps this machine's cores waiting (journal/stolen-time.md).

use std::{fs, io, sync::Arc, thread, time::Duration};

use kiroa_protocol::{Machine, STOLEN_TIME_INTERVAL};

use crate::driver::Driver;

/// The share of a new sample in the averages.
const SAMPLE_WEIGHT: f64 = 1.0 / 8.0;
/// The unit of `/proc/stat`, which is the same on all architectures that Kiroa supports.
const TICK: Duration = Duration::from_millis(10);
/// An idle machine counts as busy with this share of a core, so that one stolen tick has a small effect.
const MIN_BUSY_CORES: f64 = 0.1;

/// The sums over all cores.
#[derive(Clone, Copy, Default)]
struct Ticks {
    busy: f64,
    stolen: f64,
}

fn parse_ticks(statistics: &str) -> Option<Ticks> {
    let fields = statistics.strip_prefix("cpu ")?.split_whitespace().take(8);
    let fields = Option::<Vec<f64>>::from_iter(fields.map(|it| it.parse().ok()))?;
    let [user, nice, system, _idle, _io_wait, irq, softirq, stolen] = fields.try_into().ok()?;
    let busy = user + nice + system + irq + softirq;
    Some(Ticks { busy, stolen })
}

#[derive(Default)]
struct StolenTimeMeter {
    previous: Option<Ticks>,
    /// For each [`STOLEN_TIME_INTERVAL`].
    average: Ticks,
}

impl StolenTimeMeter {
    /// Returns the recent stolen time in percent of the busy time.
    fn record_sample(&mut self, ticks: Ticks) -> u16 {
        let previous = self.previous.replace(ticks).unwrap_or(ticks);
        let average = &mut self.average;
        average.busy += ((ticks.busy - previous.busy).max(0.0) - average.busy) * SAMPLE_WEIGHT;
        average.stolen +=
            ((ticks.stolen - previous.stolen).max(0.0) - average.stolen) * SAMPLE_WEIGHT;
        let min_busy = MIN_BUSY_CORES * STOLEN_TIME_INTERVAL.div_duration_f64(TICK);
        (100.0 * average.stolen / (average.busy + min_busy)).round() as u16
    }
}

/// Starts the thread that reports the stolen time to `driver`, until that is dropped or `/proc/stat`
/// is unreadable.
pub(crate) fn start_stolen_time_meter<M: Machine>(driver: &Arc<Driver<M>>) -> io::Result<()> {
    let (driver, mut meter) = (Arc::downgrade(driver), StolenTimeMeter::default());
    let report_samples = move || -> Option<()> {
        loop {
            let ticks = parse_ticks(&fs::read_to_string("/proc/stat").ok()?)?;
            (driver.upgrade()?).handle_stolen_time(meter.record_sample(ticks));
            thread::sleep(STOLEN_TIME_INTERVAL);
        }
    };
    let builder = thread::Builder::new().name("stolen-time".to_owned());
    builder.spawn(report_samples).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentage after each of `samples`, which are the busy and the stolen ticks of an interval.
    fn measure_samples(samples: &[(u32, u32)]) -> Vec<u16> {
        let (mut meter, mut busy, mut stolen) = (StolenTimeMeter::default(), 7000, 9000);
        let record_sample = |sample: &(u32, u32)| {
            (busy, stolen) = (busy + sample.0, stolen + sample.1);
            let statistics = format!("cpu  1 2 {busy} 99999 5 0 3 {stolen} 0 0\ncpu0 1 2 3\n");
            meter.record_sample(parse_ticks(&statistics).unwrap())
        };
        samples.iter().map(record_sample).collect()
    }

    #[test]
    fn stolen_time_rises_within_two_samples_and_decays() {
        let samples = [&[(45, 0); 40][..], &[(45, 50); 40], &[(45, 0); 40]].concat();
        let percentages = measure_samples(&samples);
        let selected = [0, 39, 41, 79, 119].map(|index| percentages[index]);
        assert_eq!(selected, [0, 0, 24, 100, 0]);
    }

    #[test]
    fn one_stolen_tick_of_an_idle_machine_has_a_small_effect() {
        assert_eq!(measure_samples(&[(0, 0), (0, 1)]), [0, 3]);
    }

    #[test]
    fn statistics_of_this_kernel_are_parsed() {
        let ticks = parse_ticks(&fs::read_to_string("/proc/stat").unwrap()).unwrap();
        assert!(ticks.busy > 0.0);
    }
}
