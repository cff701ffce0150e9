//! Short forms of the draws that the generators make.

use framelog_scenario::{Distribution, RandomStream};

pub(super) fn uniform(min: f64, max: f64) -> Distribution {
    Distribution::Uniform { min, max }
}

pub(super) trait DrawExt {
    fn draw_index(&mut self, count: usize) -> usize;

    fn draw_between(&mut self, min: f64, max: f64) -> f64;

    /// Draws so that every order of magnitude between `min` and `max` is equally likely.
    fn draw_log_uniform(&mut self, min: f64, max: f64) -> f64 {
        self.draw_between(min.ln(), max.ln()).exp()
    }

    fn shuffle<T>(&mut self, values: &mut [T]) {
        (1..values.len()).for_each(|index| values.swap(index, self.draw_index(index + 1)));
    }

    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.draw_index(values.len())]
    }
}

impl DrawExt for RandomStream {
    fn draw_index(&mut self, count: usize) -> usize {
        self.draw_below(count as u64) as usize
    }

    fn draw_between(&mut self, min: f64, max: f64) -> f64 {
        min + (max - min) * self.draw_unit()
    }
}
